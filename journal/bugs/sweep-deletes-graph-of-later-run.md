# `--delete-runs` deleted a graph that a user had stored with `run`

**Found by** the independent test of the clients, by a model.

**Symptom.** A user ran a one-shard graph that equalled a sweep's copy, and deleted the run. The sweep then deleted the graph.

**Cause.** [The sweep looked for a later registration](sweep-deletes-users-graph.md), but `run` does not repeat one. Its
record also lacked the cluster, so an equal sequence on another cluster would have passed.

**Fix.** `GraphClaim` keeps the copy if the audit log has the deletion of any later run before the sweep deletes its own, and says so,
also while other runs use the copy. The record's name has a hash of the cluster's token. Registering in every `run` was rejected,
since a registration waits for workers, and concurrent ones fence each other.

**Test.** `SweepCommandTest.keepsGraphThatADeletedRunMayHaveUsedOrThatIsOnAnotherCluster`.

**Cost.** On a shared cluster, or after a change of the token, the copy more often stays until `graph delete`.
