# One hung disk stopped a run from storing its results

**Found by** the independent test of recovery, by a model.

**Symptom.** The fsyncs of one of four workers stopped returning while all shards slept. The run completed, but never stored its
final state, and `export` waited without a reason. In the simulation, a hung write of an output part stopped the run in the same way.

**Cause.** A hung disk was recognized only by the backlog of the log, and sleeping shards write no log. The writes of snapshots and output
parts had no timeout.

**Fix.** `MonitoredDisk` times each call. One that is pending for 20 s, plus 1 s for every 4 MiB that was unsynced on the disk when it
began, is a storage error of every run until it returns. The shards migrate, and the coordinator repeats the pending jobs on the new
primaries. If too few other disks remain, the run pauses with a reason, and an ended run retires after 60 s.

A timeout per job was rejected: writes are paced, so a 3 GB shard takes minutes on a healthy disk. The age of a call is counted in
checks on the event loop, since by the clock every call that is pending during a pause of the process would be overdue.

**Test.** `FailedDiskTest.storesResultsBesideHungDisk` and `pausesWhileOnlyDiskHangs`; `MonitoredDiskTest` for the fsync of 3 GiB.
The simulation ran every task atomically, so it got `SuspendableTask`, in which a disk call can block.

**Cost.** Each disk call allocates a record and updates a concurrent set; this was not measured. A disk that takes longer than the timeout for one call
pauses a cluster without a spare disk until the call returns.
