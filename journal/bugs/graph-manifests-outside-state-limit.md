# Graph manifests did not count toward the commit log's limit

**Found by** a review of the code, by a model.

**Symptom:** none was observed. By the code, registrations could grow the state beyond the 1 GiB in which coordinators send it.

**Cause:** the estimate of the state's size covered only runs.

**Fix:** it includes the graphs, and a registration above the limit for submissions is refused with 409.

**Test:** `ClusterStateMachineTest.countsGraphManifestsInItsSize`.

**Cost:** none.
