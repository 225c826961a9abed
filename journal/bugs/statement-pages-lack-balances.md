# Importers could not read the balances of a statement's pages

**Found by** a model that tried public importers: ofxstatement-iso20022 0.8.1 raised `KeyError('CLBD')` on every page but the last, and two others lost those balances.
A model tester of the clients also read in the code that one interim id could have two contents after `reset-time`.

**Cause.** The balances between pages were `ITBD`, which the schema allows and those importers ignore. An interim statement's id did not cover the note `REPLACEMENT`, which depends on the requested last day.

**Fix.** Each page has `OPBD` and `CLBD`, with the subtype `INTM` between pages. Only the end of an open period is `ITBD`. Such pages have new ids, since one id never has other bytes;
a whole statement and a single page keep theirs. An interim replacement has an id of its own.

**Cost.** A statement of several pages that is fetched again after the upgrade has new ids. Its entries keep their `NtryRef`.

**Tests.** `pages_have_each_entry_once_and_chain_their_balances` and `an_interim_statement_with_the_note_of_a_replacement_has_its_own_id` fail without the fix. The importers were not run again.
