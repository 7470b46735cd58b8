# An export of a large live run waited until that run ended

**Found by** a review of the queue, by a model.

**Symptom.** With a run on 60% of the memory, `export` of an earlier tick, or the repair of a lost output part, stayed queued.

**Cause.** A recomputation needs as much memory as its target and has the same priority, so it could not pre-empt it.

**Fix.** It pre-empts its target if the two could not be admitted together on an otherwise idle cluster, or if it is paused for
memory beside it. A target that is stalled keeps its memory for its recovery; the first attempt let an export overtake that.
A recomputation whose stall has timed out yields like any run, so the lack of a command to cancel it blocks nobody.

**Test.** `AdmissionTest.recomputationPreemptsATargetBesideWhichItCannotFit` and `exportThatAlwaysStallsPreemptsItsTargetOnce`.

**Cost.** The run commits nothing during the recomputation, and then queues like any pre-empted run.
