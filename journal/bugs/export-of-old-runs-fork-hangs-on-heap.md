# On one machine, the export of an old run's fork hung although the fork fitted the heap

**Found by** the independent test of the fixes to the core, by a model.

**Symptom** A run of an earlier release had a built-in model whose executors took more than half of the only worker's heap limit
for executors. Its fork completed, but the export of a tick of the fork never ended: the recomputation alternated between paused
and resumed. The repair of such a run's output part hung in the same way.

**Cause** A regression of [the comparison of recomputed rows](old-runs-recomputed-rows-are-not-compared.md), which made these
recomputations use `LocalReplays`. That class was written for jars, whose executors are outside the worker's heap. For a built-in
model, a second executor made the same required `PinnedHeap` request as a primary, and was discarded only for `MemoryBudget`. Second
executors thus took the heap of primaries that were not loaded yet, and kept it.

**Fix** The request of a second executor is optional, and is granted only if the spare heap holds the run's executors and a second
one for each primary. `LocalReplays` discards the second executors when that no longer holds. Without them it rebuilds the
primaries from their logs, as it does without spare memory, so each tick is still executed twice. A jar's executors count with
0 bytes, so their requests are always granted, as before.

**Test** `RecomputedRowsTest.checksRepairOfAnEarlierReleaseWithinTheHeapLimit`, in which two of three cases timed out without the fix.

**Cost** A heap that holds only some of the second executors gets none, and rebuilding is slower than following the log.
