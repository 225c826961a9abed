# A retry with `--allow-similar` paid a waiting copy too

**Found by** a model tester of the gateway. Both the payment and its exact copy settled. A retry without the option made an accepted payment DU03.

**Cause.** The declaration was recorded from the message that was signed, and not from the one that was accepted.

**Fix.** The oldest open copy decides whether there is a declaration, and it is stored for that copy.

**Cost.** None.

**Tests.** `retry_with_allow_similar_does_not_release_a_waiting_copy`, `retry_without_allow_similar_keeps_the_declaration`. Each failed on the code before the fix.
