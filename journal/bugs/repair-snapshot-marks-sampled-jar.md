# The snapshot from which a repair starts marked a sampled jar's ticks

**Found by** a review of the commit log, by a model.

**Symptom.** A repair of a fork's outputs or history first recomputes the snapshot at the fork's tick if that is missing. If a jar with `verify = "sampled"` then gave
another result, its ticks became suspect, although [no repair may do that](results-withdraw-old-jar-run.md).

**Cause.** That first step had the same purpose as the recomputation for an export.

**Fix.** From format version 4, its purpose records that it precedes a repair. It then fails without a mark, like the repair itself.

**Test.** `JarRecomputationTest.marksNoTickOfASampledJarInTheSnapshotFromWhichARepairStarts`. It was not shown on real processes.

**Cost.** One byte per recomputation. An export or a fork that shares such a recomputation fails with its reason, but marks no tick.
