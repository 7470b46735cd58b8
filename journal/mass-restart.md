# All workers restart while the coordinators stay up

## Problem

Eight real workers lost their processes at about the same time and were started 3 s later. No tick was committed for 40.9 s, and the logs
were lost.

The local reproduction: `endemic` on 4 million people in 256 shards, seven workers with one core and one network namespace each, and two
coordinators on one core. One worker is killed. The others are disconnected and then killed, so their connections stay open. All start
again about 4 s later. On loaded cores the first attempt took 33.9 s from the start to the next commit.

I expected a timer: a stale connection, an isolation backoff, or one of the two repair delays of 40 s. **That was wrong.** In 600 seeds of
`MassRestartTest`, with staggered kills, power losses and pauses, commits resumed at most 1.5 s after the last process returned. That sweep
ran after the first fixes; the traces before them show no such wait either. The time was surplus work, which the simulation's tiny shards do not show.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The last workers to fail and the first to return take over all that they hold | 108 primaries on one worker, against a mean of 37 | `ReplayBalancer` moves unfinished replays for 5 s after a new process answers |
| A restarted former primary became a successor, and repeated the replay | 217 successors | Without its executor it only stores a light shard |
| Absent members were replaced at once, also on workers whose failure was about to be detected | 1,261 members instead of 768 | No new copy while all holders have just returned and are rebuilding, for at most 20 s. A member that fails before confirming its membership is removed |
| Blob repair copied the graph to the first workers, partly in a job that had started during the failures | Three workers held most of the graph | That job ends when no worker is live. For 10 s after all were down, absent holders are awaited |
| The first ticks of a new JVM delay its answers, after the loading timeout has decayed | A false failure moved 28 shards just before the first commit | That timeout is renewed while new processes rebuild most shards |
| Workers that start over 5 s after the coordinators miss the first plan, and were replaced | Three further workers got replicas | The rule of the third row also applies without a known member |

## Measurements

Workers start 0.3 s apart. The builds alternated, each on a new cluster, on a shared machine. The changes were not timed separately, and
the second build also has the start-up changes of [restart-time.md](restart-time.md), including the C2 thresholds that were later reverted.

| | Start of the first worker to the third commit, s | Blobs on all workers afterwards, MB |
|---|---|---|
| Before | 21.9, 33.3, 20.7 | 2,608, 3,053, 2,487 |
| After | 11.8, 12.7, 30.6 | 1,643, 1,656, 1,656 |

By mistake, two other local runs shared the cores during the recovery of 30.6 s. The stall was not measured again on real machines.

## Options and costs

| Option | Verdict |
|---|---|
| Wait for the holders, as the first plan of an epoch does | Not built. It adds a timer, and does not undo the takeovers between the failures |
| Promote no suspect worker | Not built. The failures were up to 0.5 s apart, so the last workers were not yet suspect |
| Balance the replays of every takeover | Not built. Its effect on the main job could not be measured |

Balancing replays unbalances ticks: one recovery ended with 5 to 76 primaries per worker, which migrations then have to correct. A shard whose other
holders never return keeps one available replica for up to 20 s longer; no tick is committed with one.

## Timers or overloaded cores

`signal-audit` on 3,000 people in 24 shards, with two coordinators and four workers on four cores. All workers were stopped, killed and started again, twice each way.

| Seconds from the start to the next commit | Disks kept | Disks erased |
|---|---|---|
| No other cluster on those cores | 6.8, 7.5 | 14.4, 13.7 |
| Beside a second cluster that executes a jar | 18.6, 11.9 | 30.8, 24.9 |

The time about doubles with the load, and no trial failed to resume. After the loss of the disks, 5 s are the deliberate delay before a recomputation.
These shards are tiny, so the figures say nothing about the stalls of 41 s above and of [138 s](backups.md), which were not repeated at their sizes.
