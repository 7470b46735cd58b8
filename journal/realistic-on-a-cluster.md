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
