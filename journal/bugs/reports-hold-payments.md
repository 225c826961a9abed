# Requests that waited for the journal held their payments

**Found by** a model tester. 600 status requests for one file of 10,000 rows ended a gateway under a limit of 2 GiB.

**Cause.** Only requests that waited for a result were bounded. A report with a rejected transfer needs a second journal operation, which queued behind the first of every other request, so all copies were alive together.

**Fix.** `CopyBudget`: a request reserves room for the largest payment before it decodes one, and gives back what it does not need. Messages of up to 8 KiB have their own pool, so that files do not delay them.

**Not covered.** `DELETE` holds its copy outside the budget, during a read of the ledger.

**Test.** `concurrent_reports_on_one_file_take_bounded_memory`.
