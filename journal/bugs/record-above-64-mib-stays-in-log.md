# An ended run with a record above 64 MiB stayed in the commit log

**Found by** the fix for [large ended runs](large-finished-runs-block-submissions.md).

**Symptom.** Such a run, for example the last of five chained forks of a 12 MiB scenario, counted against the limit for its owner's
submissions until it was deleted.

**Cause.** `CatalogMaintainer` left it in the log, because its restoration from a page took several times its size of the heap.

**Fix.** [Scenarios and snapshot manifests are blobs](../commit-log-references.md), which forks share, and the limit is gone.

A limit of 128 MiB had been tried instead, on one coordinator with `-Xmx2g`. A chain of nine forks of a 12 MiB scenario then left the log. But with four concurrent exports, the heap held
up to 1,758 MB after a collection, against 858 MB with the shorter chain. Every coordinator decodes the same pages and commands, so all could have ended together.

**Test.** `LargeRecordTest`, `LargeRestorationTest`.

**Cost.** The scenarios of a fork's ancestors may have 128 MiB, since its validation loads them all.
