# Coordinators with outdated or empty disks

## Problem

Raft assumes that a member never forgets. A restored or replaced disk does, and with three voters a majority made of
that member and a lagging one elects a leader without acknowledged entries. No marker on the disk detects this, because
the marker is restored too.

## Decision

The voter count is even, so any two majorities share two members and one forgetful member changes no election. A member
id names one log. After every restart the stored log is suspect, and it runs again only if the others have no quorum.

| Question | Options | Choice |
|---|---|---|
| How a restarted voter rejoins | Remove the old id, then add a new one; or swap them in one joint-consensus change | Swap. Removal first leaves three voters, the unsafe count, for as long as the copy takes or the process stays down |
| When the old log is deleted | At start; or after the swap commits | After. If a second voter fails during the swap, the joint configuration needs both ids, so one process can run two members |
| When no quorum exists without this process | After a timeout; or after asking the others | Asking. A partitioned process times out although a quorum exists. It starts its old id only if it reaches a majority of logs and none reports a leader |
| Who creates the log | A flag on the coordinator; or a separate command | `cluster bootstrap`. A flag stays in a unit file and would create a new history after all disks are lost |
| Where addresses live | In the Raft configuration; or in soft state | Soft state. A stopped cluster can move to other ports, which otherwise needs the quorum that it cannot form |
| Non-voting coordinators | Ratis listeners; or long polls to the leader | Long polls. Listeners need a membership change at every start, and the same code serves a voter that is still copying the log |

Only the chosen options were built. A swap took 1.1 to 1.6 s from creating the member to the committed configuration
(4 restarts of real processes, short log, overloaded machine).

## Tests

`LostDiskTest` has one test for each case: outdated, empty, several empty, all empty, two outdated, corrupt snapshot,
missing snapshot, corrupt log, log deleted while running. `RandomFaultTest` checks every answer of five clients against
all earlier ones; it passed 40 faults with seed 1 and 60 with seed 2.

## What went wrong

- The back-off for slow elections first counted terms without a leader. A new member jumps from term 0 to the current
  term, so from term 4 on it was restarted in the middle of copying the log, and then never joined. The tests in one JVM
  missed it; repeated pauses of real processes showed it. The back-off now counts the member's own candidacies.
- The likely reason that it never joined: the append in flight at the restart never completed, and its keepalives told
  the leader that the member was progressing. A member now finishes or abandons its append before it closes, and
  keepalives count for 30 s at most.

## Votes of members with an outdated configuration

Ratis lets a member vote only if its own configuration has both that member and the candidate. This was first noted as a
limit that needed the leader to fail in one instant. That was wrong: every restart is a membership change here, and a
full disk keeps the new member from storing it. The independent check restarted a coordinator, crashed it before the
joint configuration, emptied one other disk, and the quorum never returned.

| Option | Outcome |
|---|---|
| Activate the member when a vote request arrives | It then stands for election, finds itself outside its configuration and closes. It also still refuses unknown candidates |
| Present an unknown candidate to Ratis under a known id | Two candidates could share one id, and so one vote |
| Store our own vote beside Ratis's | A second file, and a second fsync per vote |
| Vote only by raising the term, and refuse the stored term after a restart | Chosen (`VoteHandler`). The term is the record; the cost is at most one more election round |

An empty append raises the term, so Ratis takes the candidate as that term's leader. If another one wins, the member
fails and rejoins under a new id. Two related cases concern a member that has the longest log but cannot be elected. A new
member, which Ratis restarts passive in a joint configuration, is activated. The replaced member is sent only entries
that another follower has; that rule comes from the source and has no test of its own.

## Known limits

- Two outdated disks plus a lagging voter can elect a leader without committed entries. Only a process that has seen
  those entries detects it, and the leader then halts. Without such a witness, a coordinator that returns later with the
  current log joined the new history and deleted that log, until
  [coordinators stored a witness too](bugs/known-k1-two-outdated-coordinators.md).
