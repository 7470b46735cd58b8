# A lost snapshot cannot be recomputed after a rule is corrected (open)

**Found by** the work on [lost blobs](lost-blobs.md).

**Symptom.** If a run's snapshot was evicted or lost, and a later release corrects a model rule that the run used, `export` of that tick is
refused. Only the release that computed the run can reproduce the state.

**Cause.** The former rule is no longer in the code, so `ModelDefinition.checkExecutable` refuses the stored scenario.

**Fix.** None. It would need every former rule to stay executable, or no eviction of final snapshots.

**Test.** `EpidemicRulesTest.executesStoredRunWithACorrectedRuleToRecomputeItsSnapshot` is expected to fail. `CorrectedRulesTest` shows the
refused export on a cluster.

**Cost.** None.
