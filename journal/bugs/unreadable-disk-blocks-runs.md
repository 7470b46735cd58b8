# One unreadable disk stopped every new run

**Found by** the independent test of recovery, by a model.

**Symptom.** With every read of one of four workers failing with EIO, a new run stayed `RUNNING` before its first tick until
that worker was killed.

**Cause.** Only write errors reached a worker's status. A graph file that could not be read counted as a damaged file, so
the worker fetched it again, stored it, failed to read it and started over. The coordinator saw a responsive worker without
any error. For the same reason a single failed read of a checkpoint or a log segment discarded the replica.

**Fix.** All of a worker's disk calls go through `MonitoredDisk`. It attempts a read three times, so a transient error reaches
no caller. An error that persists is reported for 3 s to every run as the worker's executor error. The existing rules then avoid
the worker and migrate its shards, and the run's `reason` quotes the error. An avoided worker remains the last resort. The `reason` also
prefers a shard without an executor to one that only waits for its batches.

The error is not reported as a storage error, because that marks the worker as unwritable and would pause a small cluster
that can still commit. It expires by time and not by a successful read: a worker that has lost all its work reads nothing, and
would stay avoided after its repair.

**Test.** `FailedDiskTest.startsRunBesideUnreadableDisk`, `namesUnreadableDiskOfOnlyWorkerAndResumesAfterRepair` and
`keepsReplicaAfterTransientReadError`; `MonitoredDiskTest`.

**Cost.** A bad sector is read three times. One unreadable file makes all runs avoid the worker for at least 10 s.
