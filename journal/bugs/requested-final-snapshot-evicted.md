# A requested snapshot of the final tick was dropped

**Found by** the independent test of the operator's tools, by a model.

**Symptom.** With the final tick in `snapshot_ticks`, the snapshot was deleted when another run made the disks run short.

**Cause.** `SnapshotEviction` treated every final snapshot as recomputable, without looking at `snapshot_ticks`.

**Fix.** A final snapshot whose tick the scenario requests is no candidate.

**Test.** `AdmissionTest.keepsFinalSnapshotThatTheScenarioRequests`.

**Cost.** Such a snapshot occupies its disk space until the run is deleted.
