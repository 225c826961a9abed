# The retry of a settled leg got DU01 if the parser refused its file

**Found by** a model tester. It took a CSV leg that was accepted with `ignore_columns`, and a retry without that option. By reading, a message under its second generated id had the same fault.

**Cause.** The answer to a refused file ignored the terms of the request, and used the first generated id.

**Fix.** It applies both. See [the decision](../payment-identity.md).

**Cost.** None.

**Tests.** `retry_that_the_parser_refuses_has_its_terms_and_its_generated_id`. It fails with the gateway of 0.5.0.
