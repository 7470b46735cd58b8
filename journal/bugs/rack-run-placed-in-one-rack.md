# A run on a busy cluster had all replicas in one rack

**Found by** the independent test of the core, by a model.

**Symptom:** with racks of 6, 1 and 1 machines, a second run used only the large rack, whose loss cost a recomputation.

**Cause:** a run's pool took the least busy machines, with racks only as a tie-break, and replicas were spread over the pool's
racks.

**Fix:** a pool takes the least busy worker of each missing rack, up to three racks, at admission and whenever one appears later.

**Test:** `RackTest.copiesGraphAndReplicasToRacksThatJoinLater`.

**Cost:** a run may share up to two busy machines.
