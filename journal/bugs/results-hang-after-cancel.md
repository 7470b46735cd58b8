# The stored rows of a cancelled run on full disks could not be read

**Found by** the independent test of sharing, by a model.

**Symptom.** `results --to 2` never returned and printed nothing, once the run that had filled the disks was cancelled.

**Cause.** The client waited until the run's last rows were stored, whatever ticks it needed, and the disks had no room for those.

**Fix.** `OutputDownload` waits only if a selected table depends on the pending ticks, and after 10 s names the last stored tick.
Comparing that tick with the download's target was not enough: the target is the committed tick even with `--to`, because some
tables depend on later ticks.

**Test.** `ClusterClientTest.waitsOnlyForTheOutputRowsOfSelectedTicks`.

**Cost.** None. A download that needs the pending rows still waits for disk space.
