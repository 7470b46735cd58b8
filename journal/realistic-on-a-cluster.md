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
