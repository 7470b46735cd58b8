# A run paused for good when its only machine was replaced

**Found by** the independent test of recovery, by a model.

**Symptom:** `replica_count` rose from 1 to 2, although the two machines were never live together.

**Cause:** the count was raised to the number of workers in the run's pool, which keeps a dead one for 60 s.

**Fix:** only machines that are live at the same time raise it, and a drain of the old worker lowers it. Counting only workers
that had answered a poll was tried first; it let a tick commit on one machine while a second was joining, which
`RunCoordinatorTest` caught.

**Test:** `ClusterSizeTest.continuesOnTheReplacementOfItsOnlyMachine`.

**Cost:** none.
