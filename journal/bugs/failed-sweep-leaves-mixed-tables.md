# A failed sweep left tables of two studies

**Found by** the independent test of the untried leads, by a model.

**Symptom**. After a write error, `sweep.csv` had 2,828 cases and `sweep-totals.csv` 182,121 for the same runs.

**Cause**. Each merged table was renamed as soon as it was written.

**Fix**. Sweeps use the staging protocol of a run's results, now in `OutputDirectory`, with `sweep.json` as the commit point.
It includes the report and `cluster-runs.csv`. All previous files are deleted before the first rename, so a kill leaves files
of one set, and the next command completes it.

**Test**. `SweepCommandTest.keepsAllTablesIfWritingOneFails`.

**Cost**. The disk must hold the previous and the new merged tables at once.
