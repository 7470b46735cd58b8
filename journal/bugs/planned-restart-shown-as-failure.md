# `cluster stop` and `cluster start` appeared as a failover and as takeovers

**Found by** a test of the dashboard, by a model.

**Symptom.** After a planned restart, a run had a `failover`, up to one `takeover` per shard, and raised `recovery_count`s. A worker that was drained and then stopped showed only `unreachable`.

**Cause.** The leader records a failover whenever a run's coordinator is gone. The first plan gives each shard to any holder, and each change of primary counted as a
takeover. `cluster stop` also signalled all processes at once, so a coordinator could record the exit of the workers.

**Fix.** If former primaries answer the first plan and no worker has an executor, the failover becomes a `restart`. Until the shards are rebuilt, only the loss of
a newly chosen primary is a takeover. `cluster stop` stops the coordinators first. `status` and the dashboard show both states of the worker.

**Rejected.** A marker that `cluster stop` commits would need a quorum, and would not cover systemd. So a power loss of all machines is a `restart` too.

**Test.** `MassRestartTest.recordsRestartOfAllProcessesAsOneEvent`, `OperationsTest.replacesEveryWorkerByDraining` and `test_drained_worker_that_has_stopped_shows_both_states`.
