# A drain within one of two machines never returned

**Found by** the independent test of recovery, by a model.

**Symptom:** the replicas were copied to the machine's other worker, but the drained worker stayed a member.

**Cause:** as in [the drain that left two machines](drain-hangs-below-three-machines.md).

**Fix:** the same.

**Test:** `ClusterSizeTest.movesReplicasWithinOneOfTwoMachines`.

**Cost:** none.
