# A resumed sweep reused damaged or foreign results

**Found by** the independent test of the untried leads, by a model.

**Symptom**. A repeated sweep reused runs whose Parquet table was missing, truncated or another run's. It also reused a
directory that held all files of another run.

**Cause**. Only the hash of `ticks.csv` was checked, and nothing compared the manifest with the run's inputs.

**Fix**. A run is reused only if its manifest has its inputs and all ticks, `run.json` confirms the manifest, and every
listed file has its hash. Otherwise it is executed again.

**Test**. `SweepCommandTest.executesRunsWithDamagedOrForeignResultsAgain`.

**Cost**. A resumed sweep reads every file of each reused run once more.
