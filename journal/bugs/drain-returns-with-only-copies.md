# A drain returned while the worker had the only copies

**Found by** the independent test of the operator's tools, by a model.

**Symptom:** `drain` exited with 0 during a pause of the drained worker, when its successor had 1 or 2 of 6 output parts.

**Cause:** blobs without a live holder were ignored as lost, and a run's layout omits the replicas of an unreachable worker.

**Fix:** a missing blob is ignored only while the drained worker is live and has reported that it lacks it. A shard with too few
replicas elsewhere counts against a worker that is unreachable or still has the run. Blobs need two machines unless the cluster
has one. A lost graph or history, which used to hold every drain, is now ignored under the same rule.

**Test:** `ClusterSizeTest.drainAwaitsUnreachableHolderOfResults`,
`StoredDataRoutesTest.drainAwaitsUnreachableWorkerThatMayHaveTheOnlyReplica`.

**Cost:** the drain of a dead worker takes effect at once, but the command waits for as long as a referenced blob other than a
[recomputable snapshot](drain-of-lost-machine-never-ends.md) is lost. It names the unreachable workers.
