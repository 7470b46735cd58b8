# A model exception paused a run with `verify = "all"` that needed every machine

**Found by** the independent test of the fixes to the core, by a model.

**Symptom.** On three live workers whose memory the run needed in full, a scenario that throws did not fail. Its run stayed paused for memory on an idle cluster.

**Cause.** The second attempt avoided the machine of the exception, and waited for mandatory standbys that fitted nowhere else.

**Fix.** That of [the same pause with a dead worker](model-exception-pauses-run-with-dead-worker.md): a shortage of any resource ends the avoidance instead of pausing the run.

**Test.** `MiscalculatingWorkerTest.failsRunWhoseModelThrowsAndWhoseStandbysNeedEveryMachine` times out without the fix.

**Cost.** The run waits for the stall delay of 1 s. A valid run that needs the memory of a machine that keeps throwing fails.
