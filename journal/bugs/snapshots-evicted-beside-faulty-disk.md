# A faulty disk made the leader evict snapshots

**Found by** a review of admission, by a model.

**Symptom.** In the simulation, a run paused because its only disk hung or was read-only, and a finished run lost its final snapshot.

**Cause.** A pause for a failed disk and one for a full disk are the same stall, and eviction trusts a stall more than the free space.

**Fix.** A worker's heartbeat says whether its disk hangs, or had EIO or EROFS in the last 30 s. A stall causes no eviction while
fewer machines have a working disk than the run needs. With enough working disks, those do lack space.

Java exposes no error number, so the two errors are recognized by their messages. Taking every error beside free space for a fault was rejected:
a user's quota looks like that, and eviction helps there. With translated messages, eviction behaves as before.

A deletion is now timed too, at 120 s since it may be of a tree. A hung one blocked the later checkpoints of its shard without a reason.

**Test.** `StoredDataTest.keepsFinalSnapshotBesideFailedDisk`; `MonitoredDiskTest.takesNoFullDiskForFaulty` and `reportsAnOverdueDeletion`.

**Cost.** On a cluster without a spare disk, an I/O error delays eviction for a stalled run by 30 s.
