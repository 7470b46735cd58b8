# The drain of a lost machine waited for a snapshot

**Found by** the independent test of the storage fixes, by a model.

**Symptom.** After a machine was lost with the last copy of a finished run's snapshot, `drain` of its worker never exited, and
advised to drain it.

**Cause.** Since [an earlier fix](drain-returns-with-only-copies.md), every missing blob counts against an unreachable worker.
A snapshot is recomputed only on request, so it stayed missing.

**Fix.** Missing snapshots of reproducible runs are ignored. For other data the command still waits, and now says that the worker
may have the only copy and that the drain is in effect.

**Test.** `MissingSnapshotTest.recomputesLostSnapshotsOnDemand`.

**Cost.** None.
