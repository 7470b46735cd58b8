# A renamed sweep lost its runs to a copy with its former name

**Found by** the independent test of the fixes, by a model.

**Symptom.** After `mv study v1; cp -r v1 study`, both directories counted as copies, and neither could delete the runs.

**Cause.** [The check for snapshots](sweep-id-shared-by-snapshot.md) took any directory with the id at the recorded path for
the original.

**Fix.** That directory must also have the inode number that its file records.

**Test.** `RunStoreTest.renamedDirectoryKeepsSweepIdIfACopyTakesItsName`.

**Cost.** None.
