# A pause costs a takeover: reserves

## Problem

In 0.3.0, a pause of a primary's worker stopped commits for 2.0 s (median; longest 6.3 s), against 0.25 s before every tick was executed twice.
The takeover uses up the standby, and the next commit needs a second execution. A trace of 32 machines divides that wait:

| Part | Time |
|---|---|
| Detection | 0.21 s, median |
| The promoted standby executes the ticks that its log lacks | 0.1 s. Ticks go on from here |
| The new standby restores its checkpoint | Up to 60 ms per shard |
| It replays from there | 50 to 250 ticks of 1.4 ms per shard, beside its worker's primaries; up to 1,060 ticks on a substitute |
| It first fetches the graph file, if another member is absent | 1 to 3 s |

The replay also slows the barrier: with ten or more new standbys on a worker with primaries, ticks took 55 to 100 ms instead of 20 for 2 to 4 s.

## Options

| Option | Verdict |
|---|---|
| **The third member executes too, in idle time** | Chosen |
| Two standbys with equal priority | Not built. A lagging standby precedes ticks, so a third execution would slow the barrier wherever it does not fit |
| Promote at suspicion | Rejected; see below |
| A checkpoint at the promotion, from which the new standby starts | Not built. It must be of a committed tick. The logs of a worker's shards end at different ticks, and a commit reaches only the earliest |
| Checkpoints three times as often after a fault | Not built. By calculation it shortens a gap without a reserve by 0.35 s, and costs about as much wall time as it saves |
| A new standby catches up only in idle time | Not built. By calculation, for 16 shards: 1.6 s less wall time, and a gap of 5 s instead of 2.6 |
| Commits do not wait for a suspect replica | Not built. It gains 0.1 s at a follower's pause, and would commit on two machines at every false suspicion |

## Decisions

**Reserves are outside the planner.** `ReserveRule` turns them into storage members before each plan and adds them again afterwards. No other rule
counts their memory or keeps them as members, and the commit rule counts executors whatever their roles.

**The worker decides how many fit.** The first version predicted a worker's load and gave it all of its reserves or none. But a follower's speed
is not measured, and some were three times as slow as the primaries' machines. All of their reserves then lagged by 100 to 350 ticks, and were
reloaded after each checkpoint. `ReserveQueue` now serves them in the order of their shards, so those that fit stay current.

**Beside primaries too.** I expected a third execution to slow the barrier, since a machine's two cores may share one processor core, and first
allowed it only where all three executions took under half of a tick. Two runs of 2,700 ticks with 8 pauses on 32 machines, with the event method:

| Reserves beside primaries | Wall time, s | Executors, core-ms per tick | Gaps, s |
|---|--:|--:|---|
| Below half of a tick, so hardly any | 106.0 | 340 to 360 | 5.7, 1.2, 0.6, 1.4, 0.5, 0.2, 0.7, 1.8 |
| Always | 101.1 | 340 to 370 | 3.4, 1.8, 1.4, 0.2, 0.2, 0.3, 0.3, 1.3 |

That is one run each, and the first had the noisier coordinator, so it shows no gain in wall time, only no visible cost. The rule now asks for a fifth
of idle time, because on saturated cores a thread at nice 16 still takes a twelfth of the time of one at nice 5.

**A timeout for workers with primaries.** The timeout followed the latest answer of any worker. The latest machines now only follow, so
workers with primaries have their own. This was not measured alone.

**The window** holds 512 ticks of 256 shards instead of 256, which is 10 s of the main job. A longer one would let a slow standby
build up a backlog that its takeover must replay.

**A failover** waits for the new coordinator's first plan. That takes 290 ms in a new JVM and 27 ms the second time, on one machine, and took 0.6 to 0.9 s on
the real ones. `PlannerWarmUp` runs when a coordinator sees a large graph.

## Promotion at suspicion

A suspicion comes about 0.12 s before the failure. In a trace of 125 s with 9 pauses, 40 suspicions were false, and all but five of those ended within 50 ms.
A takeover stops the barrier for 0.1 to 0.2 s and moves primaries to a later machine. So promoting at each suspicion would lose about 5 s to gain 1 s.
A lower timeout has little room either: in 320 s of traces, 14 ticks had a report that was over 90 ms late in transit, and one over 120 ms.

## What real machines showed to be wrong

| Defect | Effect | Fix |
|---|---|---|
| The score preferred a punctual storage member, or a lagging reserve, to a current standby | The barrier stopped for 1 to 3 s | `RunningExecutors` selects among the members with the least replay |
| The load limit was relative to the recent tick time | Ticks that a fault had slowed started 200 reserves, which kept them slow for seconds | `UsageMonitor` follows slower ticks only gradually, and none starts while code is uncompiled |
| Followers took turns at the checkpoints, including standbys and absent members | The only storage member's checkpoint was up to 560 ticks old | No turns beside a standby |
| A new standby on an overloaded worker was moved before it had loaded | Commits waited 1.5 to 2 s for a graph file | A standby moves only once it is current |
| One host's stall of 0.9 s raised the timeout of all | The next detections took 1.17, 0.63 and 0.37 s instead of 0.24 | The latest eighth of the workers with primaries raise only their own |

## Measurements

Gaps are between commits at the coordinator, from the trace. Only the first table isolates the reserves, and neither has three alternations.

One shard of 600,000 people with `per_tick` on five local workers and four cores; 8 pauses of its primary, one run each:

| Build | Gap: median, longest, s |
|---|---|
| 0.3.0 | 0.55, 3.73 |
| With reserves | 0.30, 0.78 |

The main job's graph on 32 machines with the event method. The builds also differ in placement and kernel:

| Reserves | Pauses | Gap: median, longest, s | Longest tick at a pause, median s |
|---|--:|---|--:|
| None, and the first score of concentrated primaries | 9 | 1.38, 5.31 | 1.31 |
| All or none per worker, mostly on machines without primaries | 21 | 1.58, 5.61 | 0.34 |
| In the order of their shards | 8 | 0.97, 5.67 | 0.30 |
| Also beside primaries, with the first four fixes above; five runs | 30 | 0.61, 3.74 | 0.32 |

One whole main job with `per_tick` and the standard fault load:

| Fault | Count | Gap: median, longest, s | 0.3.0, [earlier](where-the-time-goes.md) |
|---|--:|---|---|
| Pause | 66 | 0.54, 1.69 | 2.3, 6.3 |
| Power loss | 3 | 0.52, 0.63 | 2.6, 4.9 |
| Partition | 1 | 1.33 | 3.4 |
| Kill of the run's coordinator | 1 | 1.11 | 2.3 |

**The goal of 0.3 s and 1 s at a pause is missed.** Where all of a worker's shards had current reserves, gaps were 0.14 to 0.4 s, most of it detection. Three executions
take 1,050 core-ms per tick, which is nearly all that 28 machines have in a tick of 20 ms, and the slowest machines keep no reserve current. The other long gaps are those of shards
whose third member was itself being replaced. A cheaper kernel would shorten the first kind without any change here.
