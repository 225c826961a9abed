# A new `submit` could not pay a transaction id through nodes of 0.3.0

**Found by** a model tester of the operator's tools. It had converted the journal too, so the old program could not pay either.

**Cause.** Those nodes cannot decode the conditions of rules 3.

**Fix.** On a ledger that was founded under older rules, `submit` and the gateway ask for the rules in force, and leave those conditions out if f + 1 voters report older ones.
One node's word would let a liar strip the transaction ids from the history. Trying the new form first would not do, since an undecodable frame gets no refusal of its own.

**Cost.** One status request for each such `submit`, and one for each start of a gateway. The journal is still converted.

**Test.** `submit_signs_transaction_ids_only_for_nodes_that_decode_them` fails without the fix. The tester's script, with the nodes of 0.3.0, now passes.

**Since 0.5.0**, this fix and its test are deleted. Until the nodes are upgraded, a bank pays with the old program.
