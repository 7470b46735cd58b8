# Reading the results of an old jar's run withdrew its ticks

**Found by** the independent test of the stored data after an upgrade, by a model.

**Symptom.** The first `results` of a cancelled jar's run of 6347b605 started [a recomputation](gap-after-last-output-part.md), which differed and marked the run as suspect
for good. That command still exited with 0, with all ticks in `ticks.csv` and only the rows before the mark.

**Cause.** Only the jars of 0.1.0 were known to give other results today, but this release also fixes the order of parallel sums in those of later releases. And `results`
read the run's status only before it waited for the outputs.

**Fix.** A difference marks no tick of a jar that any earlier release stored, in a recomputation or a resumed run. Neither does the repair of a sampled jar's outputs or
history. The recomputation fails instead, and the stored rows are served. A download whose outputs end early reads the status again, and fails if a tick has become suspect.

**Test.** `JarRecomputationTest.marksNoTickOfAnEarlierReleaseOrInARepairOfASampledJar` and `OutputDownloadTest`.

**Cost.** An irreproducible jar of an earlier release fails each export, but gets no `first_suspect_tick`. An export or a fork still marks a sampled jar of this release. A repair
that first recomputes a snapshot [no longer does](repair-snapshot-marks-sampled-jar.md).
