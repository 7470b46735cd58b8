# Minutes without a commit after the loss of all worker disks on overloaded cores (open)

**Found by** the independent check, by a model.

**Symptom.** Two runs of `endemic` on 3,000 people in 24 shards, with four coordinators and five workers on four cores. All workers were killed,
erased and started again, once each way:

| Other load | Cores of the workers together | Until both runs commit | CPU time of the workers |
|---|--:|--:|--:|
| None | 2.5 | 31 s | 78 s |
| Five groups of busy processes | 0.6 | Over 250 s, with 50% and 90% recomputed; not awaited | Over 149 s |

The second loss came later in the runs, so it had more ticks to recompute.

The independent check of commit 8b0b5f21 showed it again, on six cores that a full test run shared. After the loss of all disks, one run with 300 history words committed nothing for 146 s,
above the check's 120 s. Its recomputation ended after about 90 s. The rest was presumably the replay of its primaries, and the wait for standbys, whose timeout grows with a tick's compute time.

**Cause.** No wait or deadlock: both recomputations advanced. The 78 s of CPU time alone take 130 s on 0.6 cores, which matches the [138 and 141 s](../backups.md) first seen.
Most of it is fixed cost of five new JVMs. Of the 149 s, their JIT compilers took 67, their event loops 46 and their compute threads 4.
The recomputations also isolated a healthy worker 16 times, which moved its shards.

**Fix.** None. The attempt was a longer timeout between peers under overload: a link counted as broken only after ten times the longest recent response time of a
worker, at most 15 s, instead of one failure timeout. The same cluster lost its worker disks at about tick 155, once in each row. Each group is a session of four busy processes.

| Groups | Link timeout | Isolations | Failures by silence | CPU time of the workers | Result |
|--:|---|--:|--:|--:|---|
| 5 | Present | 25 | 6 | 118 s | No commit in 200 s; 70% and 0% recomputed |
| 5 | Longer | 8 | 15 | 117 s | No commit in 200 s; both 100% recomputed |
| 3 | Present | 7 | 33 | 141 s | One run committed after 163 s, and the other not within 170 s |
| 3 | Longer | 0 | 35 | 141 s | No commit in 170 s |

The isolations fell, but the time did not fall consistently, and no trial met the limit of 120 s. The counts include the paused runs, which execute nothing.
In the first trial, the recomputations started only 84 s after the first worker's return, and the commit log lost its leader meanwhile.
The change was dropped, since it would also delay the answer to a real partition on a loaded cluster by up to 15 s. The fault tests were not run with it. Fewer polls were not tried.

No fix can bound the time while the CPU is not available. [Backups](../backups.md) bound the ticks to recompute by the speed before the loss, but those ticks and the start of the JVMs take
a fixed CPU time, and nothing bounds the share of the cores that the workers get. A fix can only lower that CPU time.

**Test.** `BackupTest.commitsWithinTwoMinutesOnWorkersThatAreOverloadedAfterTheLoss`, expected to fail. It slows only the computation, and shows
that the run completes once the load ends.

**Cost.** None.
