# A wrong ledger time refused a valid return, and allowed a second one

**Found by** a model tester. While ledger time was a year ahead, the return of a fresh credit got a final AG09. A credit from that time could be returned again 95 days after its first return.

**Cause.** The 90 days counted from an unconfirmed time. Only the journal looked for an earlier return, and it forgets one sooner than such a credit leaves its period.

**Fix.** `check_return` refuses if a return follows the original in the ledger, at any time, and `build_return` uses it. A refusal that would differ at the local time becomes 503, exit code 5, or `NoAnswerError` in Python.

**Cost.** None.

**Test.** `return_gets_no_final_refusal_and_no_second_payment_from_a_wrong_ledger_time`, and `python/tests/test_return_periods.py`. Seen to fail with the fix disabled. The tester's script passes with it.
