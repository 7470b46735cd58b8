# A new host name paused every run of a cluster of one machine

**Found by** the independent test of the storage fixes, by a model.

**Symptom:** after a restart with the same data directories under another host name, new runs paused with `replica_count=2`, and
no status named the old worker.

**Cause:** a regression of [the worker registry](restart-commits-on-one-machine.md). The default name was derived from the
host name at each start, so the registry saw a second machine. I had accepted renamed workers as a cost, and overlooked that a
container is renamed without anybody asking for it.

**Fix:** the default name is stored in the data directory, and the registry changes the label of that name. `status` and `GET
/cluster` list the undrained workers of the registry that have sent no heartbeat.

**Test:** `DefaultWorkerNameTest`, `WorkerRegistryTest.countsAWorkerOnlyUnderItsLatestLabel`,
`StoredDataRoutesTest.drainAwaitsUnreachableWorkerThatMayHaveTheOnlyReplica`.

**Cost:** a copy of a used data directory has the same name, and its worker is refused until it gets `--name`. If the host name
changes at the very upgrade, the old name must be drained once.
