# A stalled fsync ended a coordinator

**Found by** several independent tests, by models (U7).

**Symptom.** In one of four fsync stalls of 80 s, the leader exited with "did not stop in 60 s".

**Cause.** From the code; the stall was not repeated. A member that is closed waits for its log writer, which waits for the disk. The timeout is meant for a deadlock in Ratis, which only a restart ends. It also counted pauses of the process.

**Fix.** The timeout does not advance while a thread of Ratis is inside a file operation, or while the process is paused. Meanwhile the coordinator serves through the leader. Probing the disk with another
fsync was rejected, since one file can stall alone.

**Test.** `SupervisionTest.blockedFileOperationOfRatisIsDetected` and `pauseOfTheProcessExpiresNoTimeout` cover the two parts. No test stalls a real member for 60 s.

**Cost.** None.
