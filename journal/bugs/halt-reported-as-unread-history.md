# A gateway reported `history_not_read` in a halt

**Found by** a model reviewer, in the source.

**Cause.** A new or restored journal must revoke the signatures of its predecessor before it signs a limited token's payment, and a halt orders no revocation. Every failed round without a cause of its own counted as an unread history.

**Fix.** `/healthz` reports `signatures_not_revoked`.

**Test.** `limited_token_is_accepted_in_a_halt_and_paid_after_it`, which fails without the fix.
