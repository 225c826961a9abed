# A liar's short responses ended every correct download

**Found by** a model tester, in the unreleased fix of [hedged downloads](hedged-downloads-never-finish.md). Neither client got a page of 20 s within 80 s.

**Cause.** A call keeps the copy of a response that is closest to its end. The liar declared a short response, so ended the correct copy, and sent garbage. It did that again in each attempt.

**Fix.** A node may end other copies in only one attempt of a call, in both clients. [Large downloads](../large-downloads.md) has the design.

**Bursts.** Within its one attempt, a liar could still pause, and send a burst whenever a correct copy had started. So its mean rate since the start must be comparable too.
The case "a burst after a pause ends none" of `frame-progress.json` shows that in both clients.

**Tests.** `short_invalid_pages_do_not_end_every_correct_download` for the Rust client, and `test_short_invalid_responses_do_not_end_every_correct_download` for Python. Both were seen to fail without the fix.
