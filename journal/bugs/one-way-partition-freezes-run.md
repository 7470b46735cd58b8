# A coordinator that could not reach the commit log kept its runs

**Found by** the independent test of client histories, by a model.

**Symptom.** One coordinator accepted connections, but those that it opened carried nothing. Its run stayed `RUNNING` without a commit or a reason, and it was given new runs.

**Cause.** The leader chose owners by their heartbeats, which still arrived over its own connection and said nothing about proposals.

**Fix.** A coordinator whose requests to the commit log have all failed for 4 s reports no live workers, so the existing rule for an owner without workers moves its runs. It keeps trying a read, and reports them
again after the first success. An idle coordinator finds out only when it is given a run, which then loses those seconds once.

**Test.** `CoordinatorPartitionTest.runLeavesAnOwnerThatCannotReachTheCommitLog`, and `RollbackGuardTest.logIsUnreachableFromRepeatedFailuresUntilAProbeSucceeds`.

**Cost.** After more than 4 s without a quorum, a run may change its coordinator although that one is healthy.
