# A drain that left two machines never returned

**Found by** the independent test of the operator's tools, by a model.

**Symptom:** with an unfinished run on three machines, `drain` printed "holds 4 replicas" without end.

**Cause:** a member was removed only if three other machines were in sync.

**Fix:** a drain lowers the run's replica count to the machines that remain in [the worker
registry](restart-commits-on-one-machine.md), and a drained member leaves when that many are in sync. It keeps its files until
the run ends, so a replica is still deleted only while three others exist.

**Test:** `ClusterSizeTest.continuesWithoutADrainedMachine`, `WorkerRegistryTest.lowersCountOnceAWholeMachineIsDrained`.

**Cost:** a drain down to one machine leaves unfinished runs with one copy; their status says so.
