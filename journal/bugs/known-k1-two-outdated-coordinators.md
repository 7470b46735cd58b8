# A current coordinator deleted the only current log (open in part)

**Found by** the independent test of the commit log, by a model. [coordinator-membership.md](../coordinator-membership.md) listed it as a limit.

**Symptom.** Two voters returned with older disks beside a lagging one, and elected a leader. When the fourth returned, it joined them under a new id and deleted
its log, the only one with a completed run.

**Cause.** A restarted coordinator knew nothing: a stored Raft log does not say which of its entries are committed, and it was never compared with the leader's.

**Fix.** Every coordinator stores the [position](rollback-guard-counts-own-proposals.md) that it has applied in `commit-log.witness`, at most 50 ms and one write late.

- Every request to the leader carries it, including the one that precedes the deletion of a log. A leader that lacks it halts.
- A leader asks for it before it sends a follower anything, and sends nothing if its own log lacks it. That covers a current voter that starts its stored member for the quorum.
  The check is on the leader's side because a follower cannot wait for a confirmed leader: that needs the follower's own acknowledgement.
- Heartbeats carry it to the other coordinators, so the next leader's answers are stopped too.

If the outdated voters have committed no command, the current one can win the next election, and the cluster continues with all commits. The finder's script ends that way.

**Two cases remain**, and each has the same disks and messages as a tolerated one.

1. While no process that knows of the lost commits is reachable, the outdated voters answer. Let B and D return to their disks of time T, with C stopped since T and A down.
   That is exactly the state in which A failed at T and B, C and D lost power, and then three of four voters must continue. Only waiting for all four would exclude it.
2. If the old disks lack only entries of the last moments before A stopped, which A had not yet stored as committed, its log is replaced. The same log results if those entries reached only A,
   and then they must be discarded. A directory of an earlier release has no witness until its coordinator has reached a leader once.

**Test.** `LostDiskTest.currentVoterKeepsItsLogBesideAHistoryThatHasOvertakenIt`. `outdatedVotersWithoutAWitnessLoseNoCommit` shows the first remaining case, and is expected to fail.

**Cost.** Up to 20 synchronous writes of 20 bytes per second on each coordinator, off the commit path. One more round trip before a new leader's first append. The Raft protocol has a new version, so
coordinators of different releases refuse each other.
