# A sweep reported another run's results under a row's label

**Found by** the independent test of the clients, by a model.

**Symptom**. After `reference` had written another scenario into a directory of `runs/`, the repeated sweep reused it.

**Cause**. The manifest was not compared with the row's inputs.

**Fix**. It [is now](known-k7-sweep-reuses-damaged-parquet.md), and the run is executed again.

**Test**. `SweepCommandTest.executesRunsWithDamagedOrForeignResultsAgain`.

**Cost**. None.
