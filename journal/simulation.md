# What the simulation checks, and what it found

## Decision

Tasks run atomically at a random time, and the disk can cut the power inside one. An oracle parses the synced bytes of
each disk and checks every durability claim when it is sent. Waiting for a power loss to expose a missing fsync would
need the loss to hit two replicas within one commit, and recomputation would then hide it.

Raft is a model. Running Ratis would need its threads and clock replaced.

## Planted bugs

| Bug | Caught by, of 60 seeds |
|---|--:|
| Skipped log fsync | 59 |
| Skipped directory fsync | 47 |
| Early truncation | 43 |
| No duplicate check | 21 |
| Commit before replication | 10 |
| Ignored epoch | 4 |

With the later protocol, the same 60 seeds caught these 59, 38, 31, 9, 3 and **0** times. Of 400 seeds, 20 catch the ignored
epoch, so 60 miss it about one time in 20. The script now uses 400 seeds, as the tests do.

## Real bugs

| Seeds run | Found |
|--:|---|
| 200 | Nothing started the recomputation that a fork waits for. A graph file was trusted after one verification |
| 600 | An output part crossed a fork point, so replacing it lost rows. A nested recomputation never got memory |
| 3,000 | A damaged snapshot was imported again and again |
| 28,800 | An uncommitted checkpoint in the place of the installed one stalled the run |
| 102,300 | 59 failures: one machine counted twice, which demanded a second copy forever (51); a valid record at the wrong offset was replayed (4); a kill just after a failed fsync (2); a former primary's own version of a committed tick failed the run (1); a wrong rule in the test about lost graphs (1) |

The machine count came from a fix made an hour earlier, and about one seed in 2,000 showed it. With the four fixes, the
same 102,300 seeds left only the test's own error, seed 80064.

After the work on speed and scale, further sweeps found three bugs, each in one seed: a warm graph file freed twice (5310),
a history lost before the coordinators had copied it (135475), and a flipped timer bit reported as a fault of the run
(202086). With those fixed, seeds 100,000 to 202,299 all pass. Only the second has a scripted test, `StoredHistoryTest`.

One seed with a bit flip gave two different traces with equal event counts. The suspect is the JIT compiler, which drops
the messages of frequent exceptions; fault reports contain those messages. Tests now turn that optimization off.

## Regression tests

A seed stops reproducing its bug once the code sends one more message, so each bug has a scripted test. Each of these
fails with its fix reverted; `simulation/plant-bugs` repeats that check.

| Bug | Seed | Test |
|---|--:|---|
| Nothing started a fork's recomputation | | `recomputesSnapshotThatForkAwaits` |
| A graph file was trusted after one verification | | `detectsGraphFileDamagedAfterVerification` |
| An output part crossed a fork point | | `endsOutputPartAtForkTick` |
| A nested recomputation never got memory | | `yieldsMemoryToRecomputationOfRecomputation` |
| A damaged snapshot was imported repeatedly | | `refetchesSnapshotDamagedAfterVerification` |
| An uncommitted checkpoint replaced the installed one | | `refusesCheckpointWithoutCommitMarker` |
| A commit used the replica count from before a machine joined | | `commitsWithNewReplicaCountWhenSecondMachineJoins` |
| One machine was counted twice | 9318 | `doesNotExtendPoolWhileMachineOfMemberIsUnknown` |
| A valid record at the wrong offset was replayed | 13229 | `refusesValidRecordAtOffsetOfAnother` |
| A kill just after a failed fsync | 56521 | `rewritesLogAfterKillThatFollowsFailedFsync` |
| A former primary's own version of a committed tick | 30753 | `replacesFormerPrimaryWithOwnVersionOfCommittedTick` |

## A second sweep of 100,000 seeds

Adding small heaps as a fault changed every seed's schedule, and two seeds failed. Both bugs were older than that change.

| Seed | Bug | Fix |
|--:|---|---|
| 1389 | A worker was killed after a failed fsync. At its restart the rewrite of that segment failed too, which was ignored so that a full disk can still serve its replicas. It then reported lost records as durable | It serves them, but reports and writes no record until a rewrite succeeds. Refusing to open the run would have hidden the replicas; distrusting them until the next checkpoint could deadlock a whole cluster that restarts with full disks |
| 78291 | A graph file was destroyed while a fork's recomputation was storing its snapshot. That run counted as completed and so showed no reason, and the fork stayed queued without one | An ended run shows its stall, and a waiting fork shows its recomputation's |

The same 100,000 seeds pass with both fixes.

## 100,000 seeds on the rebuilt protocol

At fb99e50, three of the seeds 0 to 99,999 [left a run stuck](admission.md). All pass at f4c48d5.

## Seeds with the block engine

Two of 68,000 seeds failed at 2d4b1252. Each passes on that commit with the two fixes alone.

| Seed | Bug | Fix |
|--:|---|---|
| -729266 | A second executor failed to start, and then had no memory for another attempt. Its worker kept reporting the error and was avoided, so a run on two machines never got its second replica | The error is forgotten while the executor lacks memory; `reportsNoStartFailureOfSecondExecutorWithoutMemory` |
| 724984 | In the checker: the only copy of a snapshot was damaged before its rename, so its content was unknown | The content is recorded before the damage |
