# Two model reviews of the tests that changed after 2109b320

Neither model wrote a reviewed change, and both only read. The case with the ids b, a, b is since back as an expected-to-fail test.

## Review of changed tests, 2109b320 to 177e76d3

A model that wrote none of the changes read the diff. Nothing was built or run.
The range changes no mutant, simulator check or schedule, lab check or drill, nor `.ci/run` or `./test`. One strategy moved into `strategies/` unchanged.
W1 to W7 and W20 are tests that 0.5.0 loosened.

| Commit | Test | Old | New | Verdict |
|---|---|---|---|---|
| 9b7218e7 | `all_observers_together_get_one_share_of_a_lane` | Seven senders ignore their grants | Each keeps to its allowance; the same limit of 40 to 60% | **Weaker.** The offered load is lower, and the test has no observers that ignore their grants. |
| None | W2, `consecutive_epoch_changes_do_not_starve_batches` | At most 150 open batches at the end | A mean of 150, without a maximum | **Still weaker.** |
| cf4f92ae | W5, campaign.rs | Nine seeds; up to 200 runs of plan 23240, then 120 of plan 9713 | The nine seeds must pass; one run of seed 23240; 120 runs stay ignored | **Partly restored.** No test repeats plan 23240 or 597186. |
| cf4f92ae | W7, `catch_up_after_an_immediate_restart_...` | Timed from the start | Timed from the first message to the last peer | **Partly restored.** Earlier catch-up is not timed, and nothing asserts that the node is still behind. |
| d1e97ca5 | Promise check, `scenario_result` | DU01 beside a settled library batch is a violation | Allowed with another `atomic` or `date`, or if the batch follows the size proven at the request's start | Other content: correct. **The last exception is weaker:** it excuses an equal batch ordered before the answer, and requires no other holder of the id. |
| 93932bb9 | Identity model, `TokenExceedsLimit` | Applies to a batch ordered after the upgrade | Not if 0.5.0 answered the request | **Weaker,** only with an old program. It has no known-issue row or test. |
| 93932bb9 | Identity model, `repeats_old_cancellation` | A library's copy is excused after a library's cancellation | After any cancellation before the upgrade, with any spelling | **Weaker** with an old program; the README excepts only other spellings. |
| 89b031a7 | Promise 16, third row | Excepts another spelling after a library's cancellation | Any spelling and earlier date; assumes cancellations by 0.6.0 or later | Stronger for 0.6.0. **Weaker** for cancellations by 0.5.0. Earlier dates are unbounded only for withdrawals. |
| 177e76d3 | Promise 14 | The withdrawal key can use the allowance | Half of it | Stronger |
| a84159c1 | W1, `a_padding_leader_is_replaced_without_lanes` | The kept strategy at 4 Mbit/s, three view changes | The same, and both heavier inputs | Restored |
| cf4f92ae | W3, `groups_follow_the_sites_...` | No far proposal at 100 us | The same; 150 us is a second test | Restored |
| a84159c1 | W4, `known_issue_flooding_leaders_...` | All three seeds under 2 s | The same | Restored |
| cf4f92ae | W20, view_skipping.rs | A time limit | Also the expected leader | Stricter |
| e7571c62 (after the range) | leader_budgets.rs | Budget case (0, 16000, 40000); three cases of depth | Both are back with their expected values, beside the cases of c4d40623 | Restored, but absent at 177e76d3 |
| 9b7218e7 | `known_issue_a_flood_of_valid_handoffs_...` | One seed, a flooder leads | That input and condition stay as a known issue with upper bounds; three seeds pass if no flooder leads | Stricter; the old case still fails |
| a84159c1 | `known_issue_a_leader_throttles_...`; seed 32023160 | Expected failures | Must pass, with the same inputs and limits | Stricter |
| a84159c1 | waits/tests.rs | An inline block | A helper with a target size | Equal |
| d29aa36a | outage.rs, `only_a_long_stall_...` | Seven rows for any node | The same rows with a mean age of 0, which pass only because the node counts as paused | Equal together with the new test of a node that has not paused |
| d29aa36a | job_latency.rs | 11 rows | 14 rows | Stricter |
| d1e97ca5 | Promise check, `gateway_loss` | Retention counts from the day of creation | From the day before a clock step, within 3 s of it | A justified correction |
| 89b031a7 | `withdrawal_stops_a_librarys_copy_with_the_stated_date_...` | A copy between both dates passes | It is cancelled; a later week passes | Stricter |
| 89b031a7 | `payment_of_an_earlier_release_gets_the_dates_of_its_reading` | Checks `other_dates` | Deleted with that field; process tests cover earlier dates | Replaced |
| 89b031a7 | `known_issue_a_restore_under_0_5_0_...` | Shows the bug | A process test of the fix | Stricter |
| 89b031a7 | Identity model, `can_stop` and dates; Python vectors | An exception; an unchecked key | No exception; the key is checked | Stricter |
| d318e801 | `only_a_new_return_needs_...` | A hold of 79 days | 80 days; DT04 at 81 and 91 | Stricter |
| a51991db | motion_records.rs | Two known issues | One passes with the longest expiry; the other needs a lead over 31 days, and a CLI test has shorter leads | Replaced |
| d517f667 | `known_issue_an_eastern_bank_...` | Accepted at hour 20 | Refused, in a table | Stricter |
| 177e76d3 | `known_issue_a_withdrawal_key_...` | An expected failure | Passes for rules 4 and 5 | Stricter |
| 14db68cb | test_return_periods.py | Mocked lookups | Mocked movements, the same cases | Equal |
| 75b7844a, ab112195 | The limited token in a halt; stored requests; the scheduler's helper | | Added assertions and a parameter | Stricter or equal |
| 89b031a7 | New: `another_journal_ends_its_held_copy_before_that_is_due` | | Requires 202 for a payment that is due at once | A small risk of a race with settlement |
| 89b031a7 | New: `new_journal_extends_a_cancellation_of_0_5_0_...` | | Waits for a ledger size of exactly 2 | Fails if the new journal writes another entry |
| 177e76d3 | New: `payment_key_signs_a_withdrawal_past_half_of_the_allowance` | | Discards the first withdrawal's result | Does not show that the withdrawal key was refused |
| 23604905 | New: `test_the_timeout_of_a_call_replaces_no_failure_of_a_node` | | Sleeps 0.1 s in a thread | Not flaky: either order passes. Under load it can miss a regression. |

No new test lacks a check, and none on real processes or threads asserts a duration.

## Review of changed tests, 177e76d3 to 246aa4ee

A model that wrote none of the changes read the diff. Nothing was built or run.
The range changes no strategy, mutant, simulator check, model of capacity or schedule, lab check or drill, nor `.ci/run`. No passing test became an expected failure.

### Findings of the first review

| Commit | Test | Old | New | Verdict |
|---|---|---|---|---|
| 0809e68f | observers.rs, share of a lane | Seven senders ignore their grants; the voter gets 40 to 60% | A second test: six observers send the old load, and a correct voter gets at least 40% and 50 batches | Put right. It has no upper bound, since those observers are now suspended. |
| 0809e68f | W2, `consecutive_epoch_changes_do_not_starve_batches` | One sample of at most 150 open batches | Of 100 samples, the mean and 75 are at most 150, and all at most 205 | Replaced by one as strict. The author measured that 0.4.0 fails it. |
| 0809e68f | W5, campaign.rs | Up to 200 runs of plan 23240, then 120 of plan 9713 | 4 runs of each must pass; 120 runs, and 12 of plan 597186, are in ignored tests | **Partly put right:** CI makes only 4 runs of each plan, and none of plan 597186. |
| 0809e68f | W7, catch_up.rs | Timed from the start | Timed from the connection to all peers, with an empty ledger | Put right, apart from the time to connect |
| 7eb49086 | Promise check, `scenario_result` | DU01 beside an equal, later library batch is a violation | Excused only if other transfers were sent under that id | Put right |
| 7eb49086 | Identity model, `repeats_old_cancellation` | Excused any spelling | Only another spelling | Put right |
| 89536fa2 | Identity model, `TokenExceedsLimit` | Applies to a batch ordered after the upgrade | Not if 0.5.0 answered the request | **Still weaker,** only with an old program. It has a README row now, but no test. |
| a9687a6e | Promise 16, third row | Excepted all cancellations by 0.5.0 | Only another spelling after one; cancellations cover earlier dates | Put right |
| e7571c62 | leader_budgets.rs | Case (0, 16000, 40000) and three cases of depth, before c4d40623 | All are back with their expected values, and c4d40623's cases stay | Put right |
| a9687a6e | Two process tests of the gateway | Required 202; waited for a size of exactly 2 | 200 or 202; waits for the cancellation | Put right |
| 7eb49086 | `payment_key_signs_a_withdrawal_past_half_of_the_allowance` | Discards the first result | The same, since midnight renews the allowance | Unchanged: it does not show that the withdrawal key is refused. |

### Changes in this range

| Commit | Test | Old | New | Verdict |
|---|---|---|---|---|
| a9687a6e | `withdrawal_of_a_copy_under_version_5_ends_no_correction_whatever_the_ids` | With ids b, a, b, the correction is not ended | That case is deleted, and the correction gets DS02; two other cases are added | **Weaker.** It has a README row, but no expected-to-fail test. |
| 3229cf24 | Identity runner | Withdraws at once; seed 126 failed | Sleeps 1.2 s first, only with an old program | **Easier timing.** 0134d204 keeps the case as a unit test of a known issue, with a README row. |
| e3cad0b7, 7f4955b8 | Promise 18 | Assumes only safety | The same again; the case is a README limit | Equal. It was weaker between these commits. |
| e3cad0b7 | Promise 5 | Only the payment key spends | Apart from a quorum's `fund` motion | Weaker text, but a correction: cli.md already said so. The authors did not list it. |
| 7e85759d, e3cad0b7 | What is not promised | Floods of handoffs; bursts | Floods within grants; late certificates | Narrower exceptions |
| 17d55986 | Value dates without a zone | d517f667 refused European banks too | They are accepted again, with a new known issue | A fix was partly undone. No test lost a case. |
| dcdec129, 0a41210d | block_cost.rs; `known_issue_a_gateway_downloads_...` | 4 trees; an empty index | 5 trees; a filled index | Reverted, so equal |
| Not landed | `the_next_leader_of_sixty_five_voters_...` | 400 ms from the crash | 400 ms from its detection | Weaker, but main keeps the old condition. |
| b399ad4b | `known_issue_hedges_of_a_large_batch_...` | At most two stalled uploads; expected to fail | Under three copies cross a shared link, and a slow reader does not hold the call | Replaced. The README lists the gateway's remaining four to six copies. |
| e0ccf122 | Three known issues of staging | Expected failures | Must pass, with the same inputs and limits | Stricter |
| 0aa1dc72 | `known_issue_an_overloaded_ledger_...` | Any of three runs fails | Any of four | Equal, but one failing run hides the state of the others. |
| 80480900 | `stores_with_disjoint_damage_...` | One answer in 100 is a lie | Also each until one is rejected | Stricter |
| b399ad4b | `test_a_padded_answer_...` | A quarter of a constant | The same value as a literal | Stricter |
| 07ee3189 | unreported_withdrawals.rs, migration.rs | An unrelated entry | The real cancellation, and more cases | Stricter |
| a9687a6e | Two process tests of the gateway | The first answer counts | 503 is repeated, and in one test 202; the same final answer | Equal |
| 28f55a6a, 5bf52a28, 0aa1dc72, b399ad4b | Helpers of TLS, waits, view contexts, downloads and `run_call` | | Moved code, and new fields of 0 | Equal |
| 6ec334fd, 6e415083 | `./test` | The promise check | The limit check too, at the same time, on other ports | Stricter |

### New tests

Every new test has a check. None on real processes or threads asserts a duration.

| Commit | Test | Old | New | Verdict |
|---|---|---|---|---|
| b399ad4b | `node_that_reads_a_large_batch_slowly_...`, and Python's | | A hedge must finish before a real upload of over 20 s | An implicit duration with a wide margin |
| b399ad4b | `large_batch_crosses_a_slow_link_about_once`, and Python's | | Under three copies on a link that sleeps pace | A small risk: a starved process lowers the measured rate, which starts more hedges. |
| 61dc8683, 8260b40e | `large_batch_that_outlasts_the_timeout_...` | | Must queue its request within 1.5 s, on an open connection | A small risk |
| 8ca9fdd8, 8260b40e | `test_fuzzer_reaches_every_operation_...` | 200 further requests, some with a timeout of 50 ms | 3,000 with `wait_ms=0` | No longer depends on speed. Its requests still depend on the ledger's state, so a seed does not fix them. |
