# A run that preceded the only worker's heartbeat never started

**Found by** the independent test of recovery, by a model.

**Symptom:** after a reboot of a cluster of one machine, a run stayed `PAUSED` at tick -1 with `replica_count=3`.

**Cause:** the restarted coordinator knew no machine, and no machine meant three replicas.

**Fix:** the count comes from [the worker registry](restart-commits-on-one-machine.md). Without any machine it is 1, and rises
as machines join.

**Test:** `WorkerRegistryTest.countsMachinesThatTheProposerHasNotHeardFrom`.

**Cost:** none.
