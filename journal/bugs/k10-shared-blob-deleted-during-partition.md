# A partition cost a pending snapshot a copy

**Found by** the work on [blob deletion](../blob-deletion.md), which documented it.

**Symptom.** In the simulation, a paused run had stored a snapshot that another run shared. With one link cut between its coordinator and a
holder, deleting the other run deleted that holder's copy. With all three links cut, nothing would have remained.

**Cause.** Only the run's coordinator renewed the copies, but the leader deletes on every worker that it reaches itself.

**Fix.** The coordinator also sends each renewal to the other coordinators, which forward it to their holders. Whoever can deliver a
delete thus delivers the renewals too, and a coordinator that the leader does not hear loses the run.

**Test.** `RunCleanupTest.keepsUncommittedSnapshotOnAWorkerThatOnlyOtherCoordinatorsReach`.

**Cost.** One renewal per coordinator instead of one in all, every 10 s, for blobs that are pending for that long.
