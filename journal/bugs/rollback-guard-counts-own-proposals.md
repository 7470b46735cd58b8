# An outdated log grew past the sequence that a worker had seen

**Found by** the independent test of the commit log, by a model.

**Symptom.** Two of four voters returned with older disks. The first leader halted, but after its restart the API reported tick 28 where 36 had been
confirmed, although the worker that had seen 36 was running.

**Cause.** `RollbackGuard` compared counters, and only after a proposal was committed. Every leader's `AssignRun` commands raised the outdated log's
counter. `LeaderService` made the same mistake with Raft indexes, which every election raises.

**Fix.** A witness is now a `LogPosition`: an index, and a hash of the leaders that appended the log up to it. `LogLineage` keeps one span per leader beside the state,
and says whether the log contains a position. Terms cannot serve, because both histories use the same ones. A coordinator halts as soon as a heartbeat contradicts its lineage. If it
is only behind a witness, it reads linearizably before it proposes, and also without a request. The leader does not answer the heartbeat of a worker whose witness it lacks, since that answer deletes runs.

A command that names each new leader was the first design. It would have put the lineage into `ClusterState`, out of reach of the Raft layer, which needs it
[before it overwrites a log](known-k1-two-outdated-coordinators.md). The leader's id travels in the client id that Ratis already stores with each entry, so entries keep their format.

**Test.** `RollbackGuardTest`.

**Cost.** Snapshots have a new version with about 24 bytes per leader, for the last 65,536 leaders; an older witness counts as contained. A proposal waits for one read when another
process is ahead. A worker's witness from an earlier release has only a sequence until its next answer from a leader.
