# An element in a foreign namespace was ignored

**Found by** a model tester of suspected wrong payments.

**How it showed.** With `InstdAgt` in a namespace outside ISO 20022, the `Cdtr` was paid instead. With `UETR` in one, a settled payment was paid again.

**Cause.** The reader selected children by name and namespace, and the check for unknown elements let such a child pass on purpose. A test asserted that.

**Fix.** The reader selects children by name, and refuses one whose namespace is not its parent's. The rule is in `find_element`, so it also covers the levels below an agent, which the table of elements does not visit. Deleting only the table's exception would have left those. A descriptive element may still have any namespace.

**Cost.** Such messages, which no schema accepts, are refused with FF01.

**Test.** `no_element_is_ignored_for_its_namespace` moves each element of three messages in turn. It failed without the fix, first on `InstrId`.
