# The main job's tick on 32 machines

## Roofline

A machine has 2 cores. The floor measured on that cluster is 19.4 ms (`baseline.md`): 10.5 ms of kernel and 8.9 ms of
exchange. The network of these virtual machines runs through a tunnel on the same two cores, so every frame and byte also
costs CPU time.

## Steps

`endemic`, `regional`, 50 million people, no faults. The figures are means over 10 to 80 s of one run each, on machines
whose speed drifts by about 5% between such windows. Rows are cumulative and were not timed alternately, so differences
below 10% mean little.

| Change | ms per tick | Executor core-ms per tick |
|---|--:|--:|
| `baseline` | 121 | 4,118 |
| Batched row loads in the engine; damped load balancer | 87, 88 | 2,979, 2,994 |
| Target cache and bounded wake-ups in the engine; first 1,000 ticks of new JVMs | 75 | 2,213 |
| The same build after two minutes, when the JIT compiler is idle | 57 to 63 | 1,900 |
| Report before frames, log sent every 60 ms instead of 30, 600 MB young generation, CUBIC instead of BBR, signal counts kept incrementally | 57 to 65 | 1,600 |
| Compute threads pinned, changed in the running processes | 55, 56 (before: 59, 61) | 1,580 |
| Disk and compiler threads at idle priority as well | 46, 48 | 1,510 |
| Idle priority without pinning | 50, 53 | 1,520 |
| Pinning and a background lane in the code; broadcasts sent as starts and stops; every signal applied in every tick again; BBR | 50, 51 | 1,770 |

The larger young generation and CUBIC showed no gain within that noise and are not defaults.

## Where the time goes

At 50 ms per tick, a scheduler trace of one worker gave, in percent of one core: compute threads 82, tunnel and its
kernel workers 29, event loop 14, checkpoints 7, log 2, idle 63.

- **The executors** take about 14 ns per signal, twice the kernel. Their profile is flat and bound by cache misses.
- **The tail.** The median worker reports 23 ms after the release and the last one 47 ms. Each worker's own time has a
  standard deviation of 7 to 12 ms, and a different one is last in each tick, so no placement removes this. Up to 9% of a
  machine's time is stolen by its host.

## Wrong guesses

- Half-idle workers looked like imbalance from unequal regions. The largest shard is only 1.5 times the mean.
- An idle-priority busy loop, to keep the virtual CPUs from halting, made ticks take 132 to 140 ms. Executor time doubled,
  so the loop probably competed as an equal from another scheduling group; the experiment says nothing about halting.
- Garbage collection (2.5 pauses of 4 ms per second and worker) was suspected for the tail. Nearly removing it changed
  nothing measurable.

## Not tried

Two-hop routing (10 frames instead of 31, at twice the bytes and a second wait), sharing one shard among idle threads,
and logging each broadcast once.
