# A second execution blamed the model for a damaged graph copy

**Found by** a review of the engine's integrity checks, by a model.

**Symptom** In simulation, a correct jar with `verify = "replay"` failed as irreproducible. Its primary was blocked in a tick, and a flipped bit in
the graph copy made the temporary executor that verifies the earlier ticks throw a model exception.

**Cause** `ExecutorSlot` verifies the graph copy after any exception of a task. `SecondExecution` does not use a slot, and verified it only after a different result.

**Fix** Both use `LoadedShard.addTopologyCheck`, so the exception is reported as corrupt memory and the ticks are executed again.

**Test** `BlockedTickTest.completesRunAfterDamagedGraphCopyMakesSecondExecutionThrow`. It was not shown on real processes.

**Cost** One pass over the graph copy after an exception.
