# A drain did not say what it waited for

**Found by** a review of the drain, by a model.

**Symptom.** While the worker could not read the last copy of a blob, `drain` said only that files were being copied.

**Cause.** The drain's status had no such count.

**Fix.** It has `unreadable_blob_count`, which `drain` prints. The command also says that shards and replicas need memory and disk space elsewhere.
The wait has no timeout, because the file may become readable and has no other copy.

**Test.** `HttpApiTest` checks the key, and `DrainTest.awaitsLastCopyThatTheWorkerCannotRead` the set that it counts.

**Cost.** None.
