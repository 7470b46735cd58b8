# An export waited for a machine that had been drained

**Found by** the independent test of recovery, by a model.

**Symptom:** after a cluster was drained from two machines to one, `export` of a finished run never returned.

**Cause:** a recomputation inherited the replica count of its target.

**Fix:** it is limited to the machines of [the worker registry](restart-commits-on-one-machine.md).

**Test:** `WorkerRegistryTest.limitsRecomputationToRemainingMachines`.

**Cost:** none.
