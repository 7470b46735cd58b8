# A repeated sweep stopped at a damaged manifest

**Found by** the independent test of the clients, by a model.

**Symptom.** A truncated `runs/HASH/manifest.json` ended the command with status 2.

**Cause.** Only missing or altered files counted as an incomplete run.

**Fix.** An unreadable manifest does too, and the run is executed again.

**Test.** `SweepCommandTest.executesRunsWithDamagedOrForeignResultsAgain`.

**Cost.** None.
