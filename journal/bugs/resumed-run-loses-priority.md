# A paused run lost its priority after a worker's outage

**Found by** the independent test of the core, by a model.

**Symptom.** A worker was down for 70 s while the user had paused a high-priority run. When resumed, it did not pre-empt a low-priority run.

**Cause.** The worker's return cleared the run's timeout, but the stall was still in the commit log, so the timeout was recorded again. Only a commit would have ended it.

**Fix.** The timeout ends when the run's coordinator ends the stall. A suspension also clears the stall, but starts a new epoch, which tells the two apart.

**Test.** `AdmissionTest.runRegainsItsPriorityWhenItsStallEnds`.

**Cost.** None.
