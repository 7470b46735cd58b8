# A file-system snapshot of a sweep could delete the original's runs

**Found by** a review of the sweeps, by a model.

**Symptom.** A clone of the file system kept the sweep's id, so its `--delete-runs` deleted the original's runs.

**Cause.** [The id was bound to an inode number](copied-sweep-deletes-original-runs.md), which a clone shares.

**Fix.** The last path is recorded too. If another directory there still has the id, this one is a copy. The device number would
not do, since it changes between mounts on NFS and Btrfs.

**Test.** `RunStoreTest.sweepIdDoesNotFollowCloneWithEqualInodeNumber`.

**Cost.** A clone still takes the place of an original that it cannot see at the recorded path, such as one on another machine.
