# Two exports wrote into one file

**Found by** the independent test of the clients, by a model.

**Symptom**. An export exited with 0, and a slower one to the same file then overwrote it in place. It matched neither tick.

**Cause**. Both opened `FILE.partial`, and the slower one kept its descriptor after the other's rename.

**Fix**. `export` locks `.FILE.lock` before it requests the snapshot; a second command exits with 2. Unique temporary names
were rejected: both commands would succeed, the earlier request could win, and killed commands would leave files for good.
The partial file itself cannot carry the lock, since closing any descriptor of it releases a POSIX lock.

**Test**. `ClusterCommandsTest.refusesToExportToFileThatAnotherCommandIsWriting`.

**Cost**. The file system must support locks, as it already had to for `results`.
