# `verify` rejects an earlier download of a fork's new weekly table (intended)

**Found by** the independent test of the fixes of the clients, by a model.

**Symptom.** Exit status 1 for an unaltered file of 6347b605.

**Cause.** That file has [the wrong `tick_count`](fork-added-weekly-table-miscounts-ticks.md).

**Fix.** The report is true, so it stays. The changelog says to download such tables again.
