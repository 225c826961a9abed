# `atomic=false` in a request was overridden by the file

**Found by** a model tester of payments, from reading the code. The manual says that all rows and flags must agree.

**Cause.** The parser's option was a `bool`, so `false` meant "not stated". A CSV file with `atomic` true then became an atomic batch.

**Fix.** The option has three values, like `batch_id` and `date`, and the same check merges it. `meridel submit` has no way to state `false`.

**Cost.** `ParseOptions::atomic` is an `Option<bool>`.

**Test.** A case of `refused_requests_name_their_cause_and_sign_nothing`. It fails if `false` is taken as not stated: the refusal no longer names `atomic`. The gateway of 0.3.0 settles such a request.
