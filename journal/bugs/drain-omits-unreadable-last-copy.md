# A drain ended although the worker had the last copy of a blob

**Found by** a review of the core, by a model.

**Symptom.** If the drained worker failed to read its file of a blob that no other process held, `drain` reported that it could be stopped.
The file may have been intact.

**Cause.** An unreadable copy leaves the worker's inventory. The drain ignores blobs that are missing although the worker has reported its
inventory, so that a lost blob does not block it.

**Fix.** An inventory also lists the unreadable files, and the drain waits for those of the drained worker, except for snapshots that can be
recomputed. Waiting whenever the worker reports a disk fault was rejected: that flag expires, and does not say which blob is affected.

**Test.** `DrainTest.awaitsLastCopyThatTheWorkerCannotRead`.

**Cost.** If the file never becomes readable, the drain waits until the blob is recomputed, uploaded again or deleted.
