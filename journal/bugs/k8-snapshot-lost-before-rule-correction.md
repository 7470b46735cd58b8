# A lost snapshot cannot be recomputed after a rule is corrected (open)

**Found by** the work on [lost blobs](../lost-blobs.md).

**Symptom.** If a run's snapshot was evicted or lost, and a later release corrects a model rule that the run used, `export` of that tick is
refused. Only the release that computed the run can reproduce the state.

**Cause.** The former rule is no longer in the code, so `ModelDefinition.checkExecutable` refuses the stored scenario.

**Fix.** The product no longer loses a final or requested snapshot in this way:

- After the upgrade, no such snapshot of an earlier release's run, or of its forks, is evicted. It is repaired to three copies like any blob, and a drain waits for it.
- The upgrade is now refused if one was evicted or dropped before, in the commit log or in a page of finished runs. The message names the runs and ticks, and
  `export` under the earlier release stores them again. An environment variable accepts the loss, because the disks may have no room for them all.
- It is also refused for [a queued fork's first snapshot, and on a local cluster for one without a copy](upgrade-check-misses-needed-snapshots.md).

Two cases remain. A snapshot whose three copies are all destroyed after the upgrade is gone. And a tick that never had a kept snapshot cannot be exported, which
includes those of automatic snapshots, a cache that is still evicted.

A recomputation under the current rule would be valid up to the last tick whose stored digests it reproduces, so it was tried on three affected runs of the fixture
`corrected-rules-0.1.0.zip`. The first differs from tick 0, the second scenario is now invalid, and the third differs from tick 6 of 406. It helps only where the
correction changed nothing, and there a new run of the scenario gives the same export; its `ticks.csv` shows up to which tick. For any other tick, the state is a
function of the former rule alone. So the only fix would keep every wrong rule executable, which is the earlier release: it reproduces the state from the run's scenario.

**Test.** `AdmissionTest.keepsSnapshotsThatThisReleaseMayNotReproduce` and `UpgradeCheckTest.refusesEvictedSnapshotOfRunWithCorrectedRule`. `EpidemicRulesTest.executesStoredRunWithACorrectedRuleToRecomputeItsSnapshot` is expected
to fail. `CorrectedRulesTest` shows the refused export on a cluster.

**Cost.** The first start after an upgrade reads every page of finished runs. Every jar is assumed to use a corrected rule.
