# `--receive-amount 160.000` signed a trade for 160 JPY

**Found by** a model tester. The leg settled against 160 JPY.

**Cause.** The option used the parser of `xs:decimal`, which drops trailing zeros. Motions and `accounts.csv` had a check of their own.

**Fix.** `parse_typed_amount` reads all three, and refuses more decimals than the currency has. Only a new leg is refused, so the retry of one that 0.5.0 accepted finds its result.

**Cost.** `160000.00` in JPY is refused too, as in a motion.

**Test.** `receive_amount_with_a_thousands_separator_is_refused_unless_it_is_a_retry`. Seen to fail with the fix disabled. The tester's script passes with it.
