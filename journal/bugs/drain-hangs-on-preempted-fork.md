# `drain` waited for shards of a pre-empted run that no worker had

**Found by** the check `drain-hangs-on-preempted-fork`, and a fault run in which workers returned with old disks.

**Cause.** A layout omits the workers that the run's coordinator does not reach. So every shard with too few replicas counted against a drained worker that had any
file of the run. A pre-empted run neither imports its snapshot nor recomputes a lost shard, so such a shard stayed without replicas until the run resumed.
The layout also listed a drained worker's outdated replica of a lost shard.

**Fix.** A shard without any replica does not count if the pre-empted run has a snapshot of its committed tick, or if the worker has itself reported that it lacks
the shard. The layout records those workers. An unreachable worker may still hold a lost shard, so the drain waits for it as before.

**Rejected.** Importing the snapshot needs an executor, and so the memory that the run has given up.

**Test.** `DrainTest.needsNoReplicaOfPreemptedForkThatHasOnlyItsSnapshot` and `needsNoOutdatedReplicaOfPreemptedRun`.
