# What limits `realistic` on a cluster

## Problem

With 50 million people on 32 machines of 2 cores, executors that took 0.8 of the time of 0.2.0 left the tick as it was: 118 ms
against 117 in ticks 100 to 500 of new processes, one run each. The goal was half.

## Measurements

One traced run of 1,000 ticks without faults, ticks 600 to 990, which took 89 ms each. The median worker reported after 24 ms.

| Core-ms per worker and tick | |
|---|--:|
| Compute threads | 52 |
| Outside the JVM, mostly the network's tunnel, and the sampling script | About 35 |
| Disk threads: compressing output parts, logs and checkpoints | 13 |
| Event loop | 12 |
| C2, which takes a third of a core in ticks 100 to 300 | 9 |
| Idle | 53 |

The last worker was not a different one in each tick, as in the main job. One machine was last in 90 consecutive ticks, with every task
two to three times as long as before; its host stole 7% of a core on average. Another took over afterwards. So a tick lasts about 2.3 times
the mean worker's executor time per core, and the other work of 70 core-ms saturates exactly the machines that are slow.

The first 50 ticks take 23 s, a third of a run of 365 ticks: the epidemic peaks at three times its later load while the code is cold.

## Options

Two traces, replayed against the planner; modelled ms per tick, and migrations.

| Estimate of a worker's speed | 1,000 ticks | 500 ticks |
|---|---|---|
| Half-life of 8 s, as it is | 106, 117 | 143, 109 |
| A slowdown counts at least 15% per update | 105, 175 | 142, 145 |
| A slowdown by more than a fifth counts 40% | 103, 229 | 139, 179 |
| Half-life of 2 s | 102, 246 | 137, 207 |

They gain at most 4% for twice the migrations, and [the main job](planner.md) was slower with a short half-life. The planner is unchanged.

A checkpoint of `realistic` consists mostly of unsealed output rows, which lengthens [its interval](takeover-time.md) to a second of execution or more,
and so the gap at a pause. Leaving the rows out would roughly halve that gap by calculation, but a checkpoint could then replace the
log only after a seal. It was not built.

## A second trace: sealing falls behind

590cb471, 1,000 ticks with a pause every 300, one run on new processes. Four of the workers ran a profiler. Ticks after the 100th took 97 ms.

| Ticks | ms per tick | Report of the mean worker, ms | Core-ms per worker and tick: compute | C2 | Disk threads | Event loop | Idle |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0 to 100 | 206 | 57 | 96 | 110 | 14 | 27 | 79 |
| 100 to 290 | 104 | 29 | 45 | 30 | 11 | 13 | 66 |
| 380 to 590 | 62 | 23 | 41 | 7 | 7 | 8 | 36 |
| 700 to 890 | 69 | 25 | 43 | 7 | 10 | 10 | 39 |

I expected the longest commit gaps at the takeovers. Those were at most 2.4 s, with replays of up to 243 ticks. Gaps of 7.7, 4.3 and 2.7 s came 30 to
70 ticks later. In the first, no tick was open, which points to the limit on unsealed rows, 96 MiB per worker. That limit
was about 180 ticks of rows. A seal needs every worker's part, the disk threads that compress it get only idle time, and a seal whose part is
on a paused worker starts again with more rows.

A hex dump of a part showed why there are so many bytes. The encoding gives a missing value one byte by exchanging it with -1, and `epidemic` writes -1 as
the `contact_pid` of every transition that is no infection. So most rows had a value of ten bytes, and deflate's ratio of 28% mostly undid that.

| Option | Verdict |
|---|---|
| **Row format 2 exchanges the missing value with -2** | Chosen. Log positions hash the rows, so runs that 0.1.0 and 0.2.0 stored keep format 1 |
| `epidemic` writes the missing value | No; it changes the `transitions` table |
| The worker recodes format 1 after hashing it | Not built. Stored runs would gain too, but every run pays a further pass |
| **A part is compressed only if its first 64 KiB shrink to half** | Chosen. Deflate took 15% of one worker's CPU time, 10 to 20 ns per byte, and sending a byte twice costs 40. The price is larger parts |
| **Seals at 6 MiB per worker instead of 16** | Chosen. They stay about as frequent as with format 1, so checkpoints hold fewer rows and are taken more often. The limit stays 96 MiB |
| A checkpoint omits the rows of the seal in progress, and is installed after it | Not built. By calculation a replay would have at most 75 ticks |

## Result

**The goal of half the release's time is missed: it is 0.85.** 0.2.0 and a build with the three changes (3c349ba9, 26f4175e, 68bdc9e5) ran alternately on new processes:
700 ticks with two pauses, new seeds for the run and the graph, no trace. All 701 digests are equal in the six runs.

| | 0.2.0 | New |
|---|---|---|
| ms per tick after tick 100 | 96.6, 94.0, 98.1 | 80.8, 87.3, 76.3 |
| Wall time, s | 94.8, 92.2, 94.4 | 80.8, 87.4, 75.0 |
| Longest commit gap, s; always in the first 30 ticks | 1.85, 1.97, 2.11 | 0.88, 0.98, 0.85 |
| Longest gap at a pause, s | 0.92, 0.85, at most 0.83 | At most 0.76, 0.79, 0.72 |
| Executors' elapsed ms per tick, all shards | 3,107, 3,009, 3,043 | 2,290, 2,382, 2,267 |

The stall behind a seal occurred in neither build, so these runs do not show that it is gone. A seal still starts again if a pause hides a part,
but the limit now holds about 420 ticks of rows. The three changes were not timed alone, and the engine's other changes may explain the whole gain per tick.
In a local run of 16 shards, rows take 30 KB per shard and tick instead of about 75, and stored parts 30 KB instead of about 21.

`covid`, once and without faults, took 114 ms per tick. Its 141 ticks with 3 to 10% infectious (mean 5.9%) took 183 ms, which is 2.2 times
the 82 ms of `realistic` (5.8%). **The goal of 1.5 is missed**; [selections.md](selections.md#a-whole-run-on-32-machines) has the causes.

The engine alone, in CPU ms per tick: 16 shards, one thread per build, the builds at the same time on a shared machine, equal digests.

| | 0.2.0 | New | Ratio | Goal |
|---|---|---|--:|--:|
| `realistic` | 72.2, 71.6, 71.8 | 61.8, 58.3, 52.2 | 0.80 | 0.5 |
| `covid` | 99.8, 109.1, 105.2 | 74.9, 70.1, 73.2 | 0.69 | 0.55 |

What remains, by the second trace: a tick lasts 2.7 times the mean worker's time, because it waits for the slowest machine, and C2 uses over a quarter of a
core until tick 290. The executors' profile is flat: updates 26%, the pull 20%, local levels 17%, signals on cut edges 11%.
