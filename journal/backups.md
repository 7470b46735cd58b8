# Backups bound a recovery

Backups are now a kind of [automatic snapshot](automatic-snapshots.md), which supersedes the wait and the retention below.

## Problem

After the loss of all worker disks, the [independent check](independent-check.md#version-020) waited 132 to 163 s for a commit, and
allows 120. The failure detector, which had changed its verdict 94 times, was the first suspect; see [false-failures.md](false-failures.md).

A repetition of round 5 on 0.2.0 showed the cause. The two long runs recomputed 32,076 and 34,237 ticks from tick 0, in 221 and 243 s,
with only 18 changes of verdict. A recomputation is an ordinary run, so it takes about as long as its target has executed. No timeout
can hold for that. Snapshots would not have helped, since only workers stored them.

## Options

| Option | Verdict |
|---|---|
| Restart the check's timeout at each 10% | Used in 0.2.0. It weakened the check and left the recovery as slow |
| Recompute on one worker, without the barrier | Not built. The time would still grow with the run, and the state must fit one machine |
| Copy checkpoints to a coordinator | Not built. They are of different ticks, so the logs would have to follow |
| **Periodic snapshots with a copy on a coordinator** | Chosen. Taking, copying and starting from a snapshot all existed |

## Rules

| Rule | Reason |
|---|---|
| Every 5 s of execution, plus 4 s per MiB | The plan was 10 s, but a run made 500 ticks per second at times, and restarted workers at first only 45. A state of 200 MiB has its first backup after 13 minutes |
| Execution time comes from the committed timings | The check starts a new epoch every few seconds, which would reset a timer |
| The barrier waits for the capture, not for the copies, and has a timeout | A backup must never stop a run |
| Eviction may drop those of a cancelled run | It has no final snapshot that would replace them. At first they stayed, and a waiting run could not get their disk |
| A new one only once coordinators have the last | Two are kept. Otherwise a slow coordinator would be left with neither |

## Results

| Case | Before | After |
|---|---|---|
| `BackupTest`: loss at tick 300 on slow workers, three seeds, simulated time | 167, 173 and 179 s | Under 40 s |
| Round 5, the two long runs, one round each | 221 and 243 s | 47 and 48 s |
| 45 s of load, the loss, then 24 more busy sessions on the 6 cores, one run each | 183 and 189 s at a load average of about 110 | **138 and 141 s** at 110 to 210 |

The last row still exceeds 120 s. In a profile of it on 0.2.0, the five new workers together had 0.6 cores, nearly half of it for their JIT
compilers. After the change, the first tick took 35 s and each further one 0.5 to 1.2 s, so even a run with 61 committed ticks needed 142 s.
Backups bound the number of ticks, not their duration.

## Cost

`endemic` on 3,000 people, with seven processes on two cores at a load average of 150: each backup delayed one tick by 350 to 680 ms, every
5.8 s, which is about 8%. The wait consists of one commit and one synced write. The share falls with the state's size, as the interval
grows. It was not measured on idle or real machines. If it matters, primaries could capture at a tick that they are told in advance.
