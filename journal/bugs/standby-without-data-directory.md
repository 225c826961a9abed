# `doctor --standby` failed for a standby without a backup

**Found by** a model tester of the operator's tools.

**How it showed.** The check `disk` reported an error, although the manual allows a standby without data.

**Cause.** It measured the data directory, which such a standby creates only at its first start.

**Fix.** With `--standby`, it measures the nearest directory that exists. There is no cost.

**Test.** `doctor_accepts_a_standby_without_a_data_directory` failed without the fix.
