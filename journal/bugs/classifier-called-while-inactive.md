# A classifier failed between two active ticks

**Found by** the independent test of the engine, by a model.

**Symptom** A run failed in a selection's classifier, for a state that never exists before an active tick. The reference engine
completed.

**Cause** The index of candidates classifies each vertex after every update, and an exception failed that tick.

**Fix** The exception only discards the index. The next active tick classifies all vertices again, and fails exactly if the
reference engine does.

**Test** `ModelFunctionTest.ignoresClassifierFailureBetweenActiveTicks` and `reportsClassifierFailureInNextActiveTick`.

**Cost** One pass over all vertices per active tick, for such a model only.
