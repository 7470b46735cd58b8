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

## The tail is mostly our own sporadic work

The conclusion above, that no placement removes the tail, stopped too early. Scheduler traces of each worker's four
slowest ticks showed work that hits one machine at a time and so stalls all of them: graph files copied for migrations,
replays of standbys and auditors, G1 marking cycles (checkpoint chunks were humongous objects in a 126 MB heap), and
checkpoint transfers. Garbage collection did matter after all, through marking and not through pauses.

The host's speed drifts by more than most gains, so options were switched inside one running job, in windows of 4 to 5 s.
Milliseconds per tick:

| Change | Without | With | Kept |
|---|---|---|---|
| No migrations | 42.9, 56.0, 95.2 | 37.4, 54.8, 51.5 | Moves must now pay off; see `failure-detection.md` |
| Each checkpoint goes to one follower, in turn | 41.6, 36.3, 32.6, 35.4, 33.9 | 34.6, 34.7, 29.5, 31.2, 32.8 | Yes: 9% |
| Log sent every 110 ms and synced every 80 ms, not 50 and 40 | 34.6, 34.7, 29.5, 31.2, 32.8 | 31.6, 31.8, 28.8, 30.6, 28.9 | As 100 and 70 ms: 7% |
| Checkpoints sent slowly, in chunks of 64 KB | 34.6, 34.7, 29.5, 31.2, 32.8 | 37.2, 43.5, 31.1, 31.8, 33.1 | No: the extra packets cost more than the bursts |
| All workers send their logs in every fourth tick | 47.3, 38.2, 35.8, 30.5 | 42.9, 36.8, 37.4, 29.8 | No: no better than the longer interval |
| No checkpoint transfers, as a bound | 34.6, 34.7, 29.5, 31.2, 32.8 | 30.1, 28.1, 27.9, 29.4, 28.0 | |
| Compiler and marking threads at nice 16 | 35.2, 39.7, 36.2 | 37.9, 36.5, 48.9 | No |
| Frames in two hops | See `frame-relay.md` | | Yes |

The windows followed a fixed order, so the first row's and the fifth row's first values include some warm-up. Replays at
low priority and the heap options were not timed by themselves. A first set of such windows was invalid: a bug in the
script left checkpoints off on all workers.

With all logs, checkpoints and replication switched off, ticks took 27.7, 27.0 and 24.4 ms against 37.6, 34.3 and 35.4:
a cost of 26%, measured before the second and third rows.

Without TLS between workers and coordinators, ticks took 37.3, 35.6 and 36.6 ms against 40.5, 41.2, 40.1 and 33.9. Each
switch reconnects everything, and TLS recovers from that more slowly; in a profile, TLS is 2% of a worker's CPU time.

## What remains

The median worker reports after 16 ms and the last after 30 to 38 ms. Hosts steal up to half of single machines' time,
and the executors take 950 core-ms here against 640 on an idle machine. Delivering remote batches as they arrive, before
the release, would take about a quarter of the execution off the critical path; it is not built.
