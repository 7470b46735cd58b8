# `read_table` timed out on a healthy long run

**Found by** the independent test of the fixes of the clients, by a model.

**Symptom.** With 900 output parts, `read_table(last_tick=...)` failed after a minute while the run advanced.

**Cause.** The [wait for the last rows](python-table-silently-truncated.md) had a fixed timeout, but the interval between
seals grows by 0.1 s per part.

**Fix.** The timeout counts from the run's last commit. Letting a reader request a seal would be faster, but needs a new command.

**Test.** `SealWaitTest`.

**Cost.** The call can take a whole interval, about 14 minutes after two days by calculation.
