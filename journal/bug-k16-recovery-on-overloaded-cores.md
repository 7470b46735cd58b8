# Minutes without a commit after the loss of all worker disks on overloaded cores (open)

**Found by** the independent check, by a model.

**Symptom.** Two runs of `endemic` on 3,000 people in 24 shards, with four coordinators and five workers on four cores. All workers were killed,
erased and started again, once each way:

| Other load | Cores of the workers together | Until both runs commit | CPU time of the workers |
|---|--:|--:|--:|
| None | 2.5 | 31 s | 78 s |
| Five groups of busy processes | 0.6 | Over 250 s, with 50% and 90% recomputed; not awaited | Over 149 s |

The second loss came later in the runs, so it had more ticks to recompute.

**Cause.** No wait or deadlock: both recomputations advanced. The 78 s of CPU time alone take 130 s on 0.6 cores, which matches the [138 and 141 s](backups.md) first seen.
Most of it is fixed cost of five new JVMs. Of the 149 s, their JIT compilers took 67, their event loops 46 and their compute threads 4.
The recomputations also isolated a healthy worker 16 times, which moved its shards.

**Fix.** None was tried; fewer polls and a longer timeout for peers under overload are the candidates. [Backups](backups.md) bound the ticks to recompute by the speed before the loss, and nothing bounds the speed after it.

**Test.** `BackupTest.commitsWithinTwoMinutesOnWorkersThatAreOverloadedAfterTheLoss`, expected to fail. It slows only the computation, and shows
that the run completes once the load ends.

**Cost.** None.
