# `run --output` gave up in an outage after the run

**Found by** the independent test of the clients, by a model.

**Symptom**. With the coordinator paused for 75 s after the run completed, the command exited with 1 and no results.

**Cause**. Only the downloads during the run were repeated.

**Fix**. The final download is repeated until it succeeds. A local run restarts its exited processes before each attempt.

**Test**. `VerifyCommandTest.completesResultsAfterOutageThatFollowsTheRun`.

**Cost**. An attempt after an outage writes the tables from their start.
