# The engine's hot path

The incremental counts that are rejected here later replaced the target cache; see `incremental-signals.md`.

The goal was a tick no slower than a hand-written Java kernel that has no digest, no model API and no batches. The
first correct engine needed about three times the kernel's time. This round brought it to 1.3 to 1.6 times;
`engine-memory-traffic.md` continues from there.

## Result

`EngineBenchmark` at 4d5c6f9, 16 threads on an otherwise idle 32-vCPU AMD EPYC virtual machine, seed 90210, three
rounds alternating with the kernel. Milliseconds per tick; 256 shards and 50 million people unless stated.

| Workload | Engine | Kernel | Ratio |
|---|---|---|---|
| `endemic`, uniform | 47.1, 57.1, 58.0 | 35.4, 41.0, 36.7 | 1.33, 1.39, 1.58 |
| `endemic`, uniform, 5 million in 64 shards | 6.2, 7.0, 6.9 | 4.0, 4.6, 4.2 | 1.55, 1.52, 1.63 |
| `endemic`, regional | 49.3, 59.0, 50.8 | | |
| `realistic`, regional | 168, 168, 140 | | 4.8, 4.0, 3.9 times `endemic` per signal |
| `dense`, uniform | 873, 710, 671 | 178, 253, 217 | 4.9, 2.8, 3.1 |
| `wavefront`, 0.02% infectious, one thread | 6.9, 8.8, 6.9 | | 0.9 to 1.0% of the CPU time of `endemic` |
| `hub`, 6 million, slowest tick, combined | 45, 43, 46 | | |
| The same, uncombined | 341, 340, 312 | | |

The 5-million run was compared with the reference engine at all 601 ticks; the other rows were not compared at this size.

## Roofline

A C probe on the same kind of machine, under load: a dependent load from memory takes 280 to 400 ns; independent loads
take 10 to 22 ns per cache line, sequential ones 4 to 8 ns; a byte increment in the second-level cache takes 0.4 to
0.6 ns; a core retires 13 to 15 additions per nanosecond.

One `endemic` shard has 195,000 vertices and, per tick, 11,700 senders, 355,000 signals, 51,000 exposed susceptible
people and 7,800 transitions. By my count it reads about 25,000 scattered and 52,000 sequential lines, which is 0.6 ms,
and its increments add 0.2 ms. The C kernel takes 1.3 ms, the Java kernel 2.3 ms and the engine 2.8 to 3.5 ms.

I first assumed that cache misses were the whole cost. Once they overlapped, the profile was flat and followed the
instruction count: increments 18%, model updates with their digests 19%, loading rows 17%, maintaining the target cache
15%, wake draws 8%, timers 5%, batches 5%. Compiled Java spent 16 instructions on an increment and about 150 on an
update that changed nothing. My estimates were two to three times too low throughout.

## Each change by itself

CPU milliseconds per tick of `endemic` on 16 such shards. Each row adds one change to the row above. All versions ran at
the same time on a loaded machine, three times, and gave the same digest. Differences below about 15% are noise.

| Commit | Change | Runs | Median |
|---|---|---|--:|
| c80b4b7 | First version | 122, 149, 116 | 122 |
| 77ee9ae | Raw addresses with one bounds check instead of `MemorySegment` | 129, 128, 116 | 128 |
| 8487a32 | Rows loaded in batched passes | 109, 109, 89 | 109 |
| 4b9f4ff | Minimal loops that touch exactly the lines to be read | 90, 99, 83 | 90 |
| 3c57fe2 | Timer scan under lower bounds instead of a timer wheel | 94, 96, 72 | 94 |
| 8045ffc | Lazy columns, field reads without branches | 82, 91, 78 | 82 |
| 05893d7 | Contiguous cache of the targets of repeating broadcasts | 84, 85, 69 | 84 |
| ed80f95 | Update loop cloned per program, with forced inlining | 76, 81, 62 | 76 |
| f18dd56 | `RandomWake`: failed trials rejected in an engine loop | 58, 72, 58 | 58 |
| ebd1974 | Prefetch of state and cached targets | 71, 69, 51 | 69 |
| 19bde00 | Padding spread over 512 counters | 62, 62, 56 | 62 |
| 8962422 | Incremental counts instead of the cache | 52, 59, 44 | 52 |
| 8a259b8 | Bulk gap coding and wake draws | 62, 61, 55 | 61 |
| 5f4874a | The cache again, one overflow check per 8 targets | 62, 56, 54 | 56 |
| 92d9e3e | Repeating broadcasts sent as starts and stops | 66, 61, 49 | 61 |
| 654109e | A cached chunk written with 3 stores instead of 16 | 55, 60, 45 | 55 |

On the idle machine at 50 million, 8045ffc took 87 to 101 ms, 19bde00 59 to 67 ms and 654109e 47 to 53 ms.

Raw addresses, the timer scan and the target cache show no gain by themselves in this table. I kept them on the evidence
of profiles: timers fell from 5% to 2.5% of a tick, and expansion from about 2.2 to 1.4 ms per shard after the cache's
later fixes. The scan also has no stale entries and needs no rebuild after a restore.

## Rejected

- **Incremental counts** (8962422) keep last tick's counts and visit only the edges of senders that start or stop.
  Paired runs gave 67 against 77 and 56 against 70, though the table above does not confirm that consistently. Results
  are identical, but the workload requires every infectious person to signal every neighbour, and this design does not
  apply the signals one by one. It is worth trying again if that requirement concerns only what a vertex observes.
- **JVM flags**, on the idle machine: none 53.5, 51.5, 47.6; forced inlining of `update` 51.7, 46.6, 49.8; that without
  loop safepoints and with less unrolling 53.3, 47.2, 54.3; that with huge pages for `malloc` 52.1, 48.3, 49.1. None is
  set. Without forced inlining, the gain of the cloned loop is unmeasured.

## Other workloads

Single runs on the loaded machine, in CPU nanoseconds per signal, unless stated.

- `dense`: push 13.9; pull of local edges 10.5. Fewer checks in the pull and one copy for consecutive groups then took a
  tick from 954, 915, 956 to 805, 876, 873 CPU ms. The pull is only a quarter of the tick. The rest is general
  bookkeeping per vertex and per cut edge, which the kernel replaces by a fixed order. Pull requires an undirected graph
  in which every vertex of the shard sends; other cases push.
- `realistic`: 72; with a cloned edge loop and prefetched attributes 62; with an effective `RandomWake` 35. At first
  `RandomWake` gained nothing here because its sums were never reset. No digest showed that, since the epidemic model
  tolerates extra updates; the allocation rate did. The test model now makes every wake-up observable. An edge function
  may depend on the tick, so its edges are not cached, and the ratio to `endemic` grew as `endemic` became faster.

Not tried in this round: the Vector API, one array for incoming groups with a single edge, cached edge attributes, and sharing one
shard among threads.
