# An ended run with a record above 64 MiB stays in the commit log (open)

**Found by** the fix for [large ended runs](bug-large-finished-runs-block-submissions.md).

**Symptom.** Such a run, for example the last of five chained forks of a 12 MiB scenario, counts against the limit for its owner's
submissions until it is deleted.

**Cause.** `CatalogMaintainer` leaves it in the log, because its restoration from a page takes several times its size of the heap.

**Fix.** None. A higher limit could end a coordinator. A fix needs a restoration that does not hold whole copies of the record.

**Test.** `LargeRecordTest.endedRunAboveSixtyFourMebibytesLeavesTheCommitLog` is expected to fail.

**Cost.** None.
