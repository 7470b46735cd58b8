# An ended run with a record above 64 MiB stays in the commit log (open)

**Found by** the fix for [large ended runs](bug-large-finished-runs-block-submissions.md).

**Symptom.** Such a run, for example the last of five chained forks of a 12 MiB scenario, counts against the limit for its owner's
submissions until it is deleted.

**Cause.** `CatalogMaintainer` leaves it in the log, because its restoration from a page takes several times its size of the heap.

**Fix.** None. A limit of 128 MiB was tried on one coordinator with `-Xmx2g`. A chain of nine forks of a 12 MiB scenario then left the log, where the limit of 64 MiB refuses the
seventh. But with four concurrent exports, the heap held up to 1,758 MB after a collection, against 858 MB with the shorter chain, and needed 8 full collections, against none. Every coordinator decodes the
same pages and commands, so all could end together, which is worse than a refusal that names its remedy. The chain would also only meet the new limit two forks later. A fix needs
records whose ancestors' scenarios are separate blobs.

**Test.** `LargeRecordTest.endedRunAboveSixtyFourMebibytesLeavesTheCommitLog` is expected to fail.

**Cost.** None.
