# The upgrade's check missed two kinds of snapshot that only the earlier release can recompute

**Found by** a review of the upgrade's check, by a model.

**Symptom.** The upgrade passed although a queued fork of a run with a corrected rule still awaited the snapshot at its tick, or although a registered snapshot had no
copy left. Afterwards neither could be [recomputed](k8-snapshot-lost-before-rule-correction.md).

**Cause.** The check looked only at a run's own ticks and scenario, and only at what the commit log lists.

**Fix.** It also requires the first snapshot of a queued fork, and considers every scenario since the last stored snapshot. `cluster start` sees the data
directories of all processes, so it also counts a snapshot as lost if one of its files is in none.

A coordinator on its own machine cannot know that. It must decide before it opens the commit log, which the earlier release cannot read afterwards, and workers report
their blobs only to a coordinator that has opened it. Releases 0.1.0 and 0.2.0 unregister a lost snapshot themselves, after which the check sees it. What remains is a loss of all
copies around the upgrade, which equals one just after it.

**Test.** `UpgradeCheckTest.refusesQueuedForkUntilItHasItsFirstSnapshot` and `refusesRegisteredSnapshotWithoutACopy`.

**Cost.** One lookup per file of those snapshots, at the first start. A local cluster whose only copies are on workers outside its directory needs `TICKGRAPH_ACCEPT_LOST_SNAPSHOTS=1`.
