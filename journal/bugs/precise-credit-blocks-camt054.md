# One credit with six decimals blocked the camt.054 feed

**Found by** a model tester of payments, from reading the code. Genesis allows 9 decimals, and ISO 20022 amounts have 5. Any bank could send a
credit of 0.000001, after which each camt.054 page that held it failed, with no next cursor, also for the other currencies.

**Cause.** Notifications shared the statement's check of the schema's digit limits. A statement can be asked for again in CSV, but a feed must move on.

**Fix.** A notification states the exact amount. Rounding would book a wrong amount, and leaving the entry out would hide a credit.

**Cost.** Such a message is not valid by the schema, which has no way to state the amount. An importer that validates refuses it, and must read that page as JSON.
No ISO 4217 currency has over 4 decimals. camt.053 still fails for such an account.

**Test.** `camt054_has_the_exact_amount_of_a_credit_with_over_five_decimals` failed before the fix.
