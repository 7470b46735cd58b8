# Late machines at the start and after a pause

## Problem

One traced run of 16,000 ticks of the main job with pauses, on 32 machines whose hosts stole 1 to 43% of their time. The C probe took 26 to 34 ms per
barrier on all of them, and the run 20.7 ms on the 22 to 24 that kept primaries. So the balancer avoids late machines well. They still caused two costs.

**The start.** The first 150 ticks took 22 s. Four machines, whose timers were 2.2 to 4 times as late as the median's before the submission, were last in 143 of them,
with 3 to 5 shards each. They compile for longer, and the balancer waits for 100 ticks.

| Ticks | 0 | 1 to 9 | 10 to 49 | 50 to 149 | 150 to 299 |
|---|--:|--:|--:|--:|--:|
| Tick, ms | 2,860 | 139 | 223 | 81 | 24 |
| Until 75% of the workers had reported | 1,299 | 39 | 30 | 18 | 11 |

**The commit gap.** All seven gaps above a second in the first 3,500 ticks waited for a replay on one of two of those machines. They had lost their primaries,
but kept their replicas, and too little CPU time for reserves. After a pause, each replayed 100 to 300 ticks of several shards.

## Decision

`LateWorkers` selects outliers against the pool's median, because the lateness of all machines rises fourfold while they generate a graph. It has no state: a lower threshold keeps
new roles away, the first primaries included, and a higher one replaces replicas.

| Option | Verdict |
|---|---|
| Lateness as an impairment, which already evacuates a worker | Not built. It stops the worker's standbys at once, which is a gap, and the first commit would wait for copies |
| Balancing before tick 100 | Not built. [Uncompiled code misleads it](primary-machines.md#wrong-guesses) |
| Replacing replicas at three times the median, always | Built first. In the planner's replay, with ticks that need all cores, it cost 5% on average and up to 14% |
| **At four times, and only while two executions fit into the barrier's time** | Chosen |

The replay has no uncompiled code, reserves or commits, so it shows only the cost. Means of 12 seeds with pauses, in ms per tick; small changes move one seed by 7%.

| Work per tick | Before | First version | Chosen |
|---|--:|--:|--:|
| 340 core-ms | 31.6 | 32.9 | 31.4 |
| 180 core-ms | 22.4 | | 22.9 |

A substitute also no longer skips checkpoints beside a standby. After a failover, two became standbys with checkpoints that were 900 ticks old, for gaps of 1.2 and 1.5 s. They were substitutes
because a worker that was paused during the failover might have had their shards. The next run showed that again, with a gap of 1.5 s, so the replacement of a known member now always fetches the graph file.

On a second cluster, whose hosts stole up to 22%, the rule left out one machine. The first 150 ticks took 12.7 s, and the longest gap of [a whole main job](where-the-time-goes.md#with-the-default-settings) was 1.5 s. The hosts
differ, so **the rule's own gain is not measured**. Half of that start was still one machine, which was last in most ticks without being late beforehand.

## What gained nothing

The same run drew options for all workers anew in each second, and changed the placement by tick number. The regression's standard error is 0.9 ms, and two options that
did nothing showed -0.3 and -1.1.

| Option | ms per tick |
|---|---|
| No replay in idle time for 130 ms, as a bound on their cost | 18.5 against 18.6 in those intervals |
| Replays yield between records; use one thread; take slices of 16 ms | -1.2; -1.6; +1.0 |
| Standbys may lag by 800 ms before they precede ticks | -1.7, but commits lag as much |
| A verification every 200 ms | -0.5 |
| The whole worker has the lowest weight against other processes | -0.3 |
| No reserves, for twice 1,500 ticks | 19.1 and 18.4, against 19.0 and 19.3 after them |
| 16 machines with primaries, for 4,000 ticks; without reserves, for 2,000 | 21.2; 18.0. The median falls from 16 to 13 to 16, but pauses cost more, and single ticks took 2 s |

I expected replays to delay the machines' network tunnel, which is in another scheduling group. A scheduler trace shows that it waits for only 1 to 2% of the time.

The rest of the profile is flat. Mean ticks took 18.3 ms without any event, 21.0 with a plan (7% of them), 21.5 with a worker's garbage collection (6%), 22.3 during a snapshot (5%), and
38 in the half second after a failure (5%). Removing all four would gain 9%. A worker's event loop takes 7% of its machine, TLS 9% of that, and no function but the socket write
has over 3%. Leaving out the four workers that were last most often in the previous 300 ticks would have gained about 5%: the other stalls cannot be predicted.
