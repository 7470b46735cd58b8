# `cluster start` could create a second commit log

**Found by** a review of the operator's tools, by a model.

**Symptom.** If a first start was killed before it stored `bootstrapped`, and the coordinators' directories were absent at the
next one, that created a new log beside the workers' files, which nothing then referenced.

**Cause.** The flag is written after the log. It cannot be written before, because an interrupted bootstrap must be repeated.

**Fix.** Without the flag, the command refuses a cluster that has blobs but no commit log.

**Test.** `LocalClusterTest.createsNoCommitLogBesideStoredFiles`.

**Cost.** None.
