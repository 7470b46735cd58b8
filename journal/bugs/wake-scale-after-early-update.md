# A wake scale saw the result of an early update

**Found by** the independent test of the engine, by a model.

**Symptom** A failed signal that woke nobody failed the run. With the opposite change of the scale, a failure that the reference
engine reports was lost.

**Cause** Early updates had changed the fields before the scale was evaluated, and the scale decides whether a failed signal
counts.

**Fix** A model with a wake scale has no early updates. Keeping the scale of each early vertex would have needed another
checksummed structure, and rolling back after the delivery has no support.

**Test** `ModelFunctionTest.ignoresFailedSignalThatWakesNobodyBeforeTimerUpdate` and
`reportsFailedSignalThatWakesBeforeTimerUpdate`.

**Cost** Timer updates no longer overlap the barrier in such models, which include epidemics with variant immunity or uneven
susceptibility. Not measured.
