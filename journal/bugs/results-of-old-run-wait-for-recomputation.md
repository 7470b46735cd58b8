# The results of an old run waited for a recomputation that could not start

**Found by** the independent test of the fixes of stored data, by a model.

**Symptom.** `results` hung for a cancelled run of 6347b605 with all its parts, once the cluster had become too small for it.

**Cause.** [The check for a gap](gap-after-last-output-part.md) waited for its recomputation, whatever its state.

**Fix.** While that is paused or waits in the queue, the stored rows are served, and `results` names the ticks that may lack some.

**Test.** `StoredDataRoutesTest.servesStoredRowsWhileTheirRecomputationCannotStart`.

**Cost.** None.
