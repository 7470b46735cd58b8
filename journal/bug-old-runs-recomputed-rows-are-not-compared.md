# Without a standby, the recomputed rows of an earlier release's run are not compared (open)

**Found by** the fix for [recomputed rows](bug-recomputation-stores-miscalculated-rows.md).

**Symptom.** If all copies of an output part of such a run, or of its fork, were lost, and the repair miscalculated only rows,
those rows were stored.

**Cause.** Earlier releases kept no hash of a tick's rows, and a recomputation executed once. Only its digests and counters were
compared.

**Fix.** Such a repair of a built-in model now has standbys. Without spare memory on a second machine it still executes once, as
any run does there, and so does that of a jar, whose differences need not be faults. Waiting for a standby would withhold the rows
on a cluster of one machine.

**Test.** `RecomputedRowsTest.repeatsRepairWithMiscalculatedRowsOfAnEarlierRelease`, whose case with one machine is expected to
fail.

**Cost.** Those repairs take twice the CPU time.
