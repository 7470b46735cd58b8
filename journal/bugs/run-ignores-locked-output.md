# `run` replaced the results of a concurrent command

**Found by** the independent test of the clients, by a model.

**Symptom**. Two local runs with one output directory both exited with 0, and the first one's results and cluster were gone.

**Cause**. `run` checked the directory without locking it. Its background writer took the lock later, and treated a refusal
as a temporary failure. The lock was also released before the staging directory was deleted, so a finishing command could
delete the files of the next.

**Fix**. `OutputDirectory` is locked before the cluster starts or the run is submitted, and stays locked across all attempts
to write. The holder deletes its staged files and the lock file before it unlocks. A deleted lock file lets two commands lock
different inodes, and Java has no `fstat`; `LockFile` therefore opens the path again and relies on the JVM's refusal of a
second lock on the same inode.

**Test**. `LocalRunTest.refusesLockedOutputBeforeStartingCluster`. The order of deletion and unlocking has no test of its
own.

**Cost**. `results` into the directory of a running `run` is refused for the whole run.
