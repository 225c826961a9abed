# The node's OpenAPI description had a dangling reference

**Found by** a model tester. Tools could not load `GET /v1/consistency-check`.

**Cause.** Two parameters named a schema `Hash`, and the test followed only the references of responses that it saw.

**Fix.** They name `Hex32`.

**Cost.** None.

**Test.** `every_reference_in_both_descriptions_resolves`. It failed before the fix.
