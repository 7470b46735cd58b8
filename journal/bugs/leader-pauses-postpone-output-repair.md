# Short pauses of the leader postponed repairs without limit

**Found by** the independent test of the core, by a model.

**Symptom:** lost output parts were not recomputed after 158 s while the leader was stopped for 1.5 s every 30 s.

**Cause:** the 45 s of a missing blob started again whenever the coordinator was not the acting leader or saw no worker, which
each pause causes.

**Fix:** the time accumulates while a coordinator leads and reaches a worker, and is kept in between.

**Test:** `MissingSnapshotTest.recomputesLostOutputsAlthoughTheLeaderPauses`.

**Cost:** none. Each coordinator counts for itself and in memory, so leaders that are restarted more often than every 45 s still
postpone the repair.
