# The retry of an executed motion was refused as expired

**Found by** a model reviewer, by reading. The test reproduces it on real processes.

**How it showed.** `motion submit` for a `fund` that had executed exited 1 with `motion_expired`, which invites a second one.

**Cause.** The ledger keeps the records of 1,024 expired motions, and rules version 1 kept none. Without a record, it gave the refusal of a motion that never executed.

**Fix.** The ledger's refusal says whether a record may have been deleted. If so, the API searches the node's history of the 31 days before the expiry, for both ports. It returns the
receipt, or `motion_expired` if there is no copy. An ordinary expired motion causes no search.

**Rejected.** Keeping every record changes the state root, and brings back none that is deleted. A search in the client leaves `POST /v1/motions` wrong.

**Cost.** On a busy ledger the search can outlast the request, and the result stays unknown. Another member's search counts against its budget. It needs no approvals, which a quorum of a past epoch gave, and ends with the request's timeout. It reads only pages that the caller could request itself.

**Test.** `the_retry_of_a_motion_whose_record_is_deleted_gets_its_receipt` gets `motion_expired` without the search.
