# A leg that was sent again without its terms was paid outright

**Found by** a model tester, before any release. A leg with the `MsgId` NONREF was repeated without `trade_id`, and got 202. Once the leg was cancelled, the copy was paid with no other leg.

**Cause.** Other content moves a message without an id to the next generated id. There its transfer was the same payment as the leg's, so it waited behind it. The author had seen that for a new
`MsgId`, and had documented it instead of refusing it.

**Fix.** The journal records which batch ids are legs. A copy of an open or waiting leg with other terms or none is DU03, and only another leg passes the generated id of a leg. The terms could
not join the content of a batch or the key of a transfer, since released ledgers and journals hold those encodings.

**Test.** `leg_that_is_sent_again_without_its_terms_is_never_paid_outright`.
