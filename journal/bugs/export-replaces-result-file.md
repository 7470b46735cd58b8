# `export` replaced a file of a result directory

**Found by** a review of the clients, by a model.

**Symptom.** `export --output results/ticks.csv` replaced a run's downloaded results with exit status 0.

**Cause.** Only commands that write a whole directory read its manifest.

**Fix.** `export` refuses a file that a manifest in its directory lists.

**Test.** `ClusterCommandsTest.refusesToExportOverAFileOfAResultDirectory`.

**Cost.** None.
