# Python refused a node's receipt for a UETR of version 8 with another variant

**Found by** a model tester of the libraries, by reading. Reproduced on real nodes: a batch had settled with such a UETR, and its retry without one ended as unknown.

**Cause.** Nodes take every UETR with the version digit 8 as derived, and return the first receipt. Python's `UUID.version` is `None` outside the RFC variant, so it refused that receipt.

**Fix.** Python reads the same digit. Changing the node's rule would change the hashes in existing journals.

**Cost.** None.

**Test.** `test_only_the_version_digit_makes_a_uetr_derived_as_in_the_node` failed before the fix.
