# After a restart, a run committed on one machine of three

**Found by** the independent test of client histories, by a model.

**Symptom:** a run that was submitted when one of three workers was back completed with `replica_count=1`.

**Cause:** the count came from the heartbeats that the coordinator had received since its start.

**Fix:** the leader records each worker in the commit log (`WorkerRegistry`). A machine counts until its workers are drained, and
only a drain or a changed label lowers the count of a run. At an upgrade, the workers of the last run are recorded as one machine
each. Expiring a machine after a timeout was rejected: a long outage would then weaken new runs silently.

**Test:** `WorkerRegistryTest`, `ClusterSizeTest.remembersMachinesThroughARestart`.

**Cost:** a worker that is removed or renamed without `drain` keeps counting, where a restart of the coordinators used to forget
it. If only one other machine remains, new runs pause until it is drained.
