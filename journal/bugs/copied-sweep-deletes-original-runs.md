# A copied sweep deleted the original's runs

**Found by** the independent test of the untried leads, by a model.

**Symptom**. `--delete-runs` in a copy of a sweep's directory deleted runs that the original submitted after the copy was
made.

**Cause**. The copy had the same `runs/.sweep-id`, the prefix of all request ids.

**Fix**. The file also records the inode of `runs/`. A directory with another inode gets a new id. A path would not do, since
a renamed directory must keep its runs. An id without an inode is replaced too, because its directory may be a copy.

**Test**. `RunStoreTest.sweepIdFollowsRenameButNotCopy`.

**Cost**. After an upgrade, or a move to another file system, earlier runs stay on the cluster until `tickgraph delete`
removes them.
