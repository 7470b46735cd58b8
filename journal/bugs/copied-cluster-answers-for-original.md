# A copy of a local cluster answered the clients of its original

**Found by** the independent test of the leads, by a model.

**Symptom.** After `cp -a lab lab-copy` and a start of the copy, a run that was submitted with `lab/cluster.json` completed in the copy. It did not exist when `lab` started again.

**Cause.** `cluster start` reused the ports and credentials of the copied files.

**Fix.** If `cluster.json` records another directory, the cluster gets new ports and new secrets. It keeps its id, with which its data is stamped. New ports alone would not do, since either cluster can later
move to the other's. A move is treated like a copy, because the absence of the original does not show that it was not moved too.

**Test.** `LocalClusterTest.copyDoesNotAnswerTheClientsOfItsOriginal`.

**Cost.** After a cluster's directory is moved, clients that have their own copy of `cluster.json` need the new one.
