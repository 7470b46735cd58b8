# Output rows below their limit ended the worker or stalled the run

**Found by** the independent test of the fixes, by a model.

**Symptom.** With `-Xmx256m`, 38 MB of rows per tick ended the worker in three of four attempts, and stalled the run in the fourth.

**Cause.** The same as for [rows of several ticks](output-rows-of-several-ticks-end-worker.md) and for
[the deadlock](unsealed-rows-deadlock-runs.md). Rows were also reserved only after they had been allocated.

**Fix.** Rows are spilled. They count toward the size by which a tick, a replay or the loading of a checkpoint is admitted.

**Test.** `HeapLimitTest.completesRunWhoseRowsOfSeveralTicksExceedTheHeap`.

**Cost.** That of the spilling.
