# Incremental signals

In `endemic`, a shard of 195,000 people receives 355,000 signals per tick, but only about 120,000 of them start or stop.
0.1.0 applied all of them from three caches of edges, and a weight or the transition list tripled the cost. The goals were
0.55 of its CPU time for `endemic`, and 0.30 to 0.50 for the other variants. **All of these are missed.** The design halves
the work that waits for the inbox, or better, but lowers the total much less.

## Design

- The inbox is kept between ticks. The sender and the receiver record removals and additions with their payloads. If there
  are more changes than repeating broadcasts, the inbox is cleared and refilled, so pushing every signal is a special case.
- With a wake function, a signal adds only an upper bound of its probability, in steps of 1/256. Vertices that draw below
  their sum, or that read signals, pull them from their neighbours.
- A model's broadcasts and wake flags are listed and applied after its updates. A pull therefore sees the previous tick, and
  early updates can be discarded.
- Counts, sums and lists have linear checksums. The reverse index has a parity bit per element, checked on each read, since
  a scan of it would cost more than its use.

Batches and captures are unchanged; `RepeatingSignalTest` pins the batches.

## Result

6563439 against 5bd9ed4 with `benchmarks/engine-workloads`: 25 million people, seed 770113, 16 threads of an idle machine, three
alternating runs, CPU ms per tick. The final digests are equal. The figures include the column cache, early updates and the
checksums, which arrived at the same time. The release's times fell by up to 30% from the first run to the third, and the new
ones did not, so the ratios are uncertain.

| Workload | Release | New | Ratio of medians | Goal | Ratio of `executeTick` |
|---|---|---|--:|--:|--:|
| `endemic` | 381, 350, 292 | 310, 282, 251 | 0.81 | 0.55 | 0.34 |
| Random ids, 10.6% cut | 394, 359, 346 | 341, 334, 359 | 0.95 | 0.45 | 0.39 |
| Transition list | 883, 788, 662 | 511, 533, 582 | 0.68 | 0.33 | 0.50 |
| Weighted | 956, 805, 721 | 554, 590, 698 | 0.73 | 0.35 | 0.55 |
| `realistic` | 1,465, 1,139, 1,029 | 876, 1,090, 958 | 0.84 | 0.30 | 0.60 |
| Jar | 4,051, 3,265, 2,988 | 1,902, 2,036, 2,101 | 0.62 | 0.50 | 0.97 |
| `dense` | 3,688, 3,748, 3,690 | 4,406, 4,497, 4,212 | **1.19** | 1 | 1.11 |
| `heavy` | 395, 312, 321 | 340, 363, 351 | **1.10** | 1 | 0.92 |

`docs/engine.md` has the other rows. Verification takes 2.5% of `endemic` and 14% of `heavy`, which explains its loss. `dense`
was timed in ticks 9 to 20, where 6 to 12% of its CPU time was outside the executors, against under 4% for the release; I
suspect compilation. After 25 ticks, in one JVM with the release, its ratio was 1.00.

A restore and the first tick take 7.7, 7.6 and 7.9 ms per shard for `endemic`, against 9.7, 8.3 and 7.9. With weights they take
**23.8, 24.6 and 22.7 against 20.5, 16.2 and 16.5**, because the first pull builds the reverse index. Indexing only the current
senders in the first tick would merely move that cost to the second. Directed graphs index all edges and were not timed.

12b9bf6 builds that index with plain counters. On 6.25 million people and a busier host, the two steps then took 27.8, 30.8 and
26.6 ms against 21.6, 21.2 and 21.3, a ratio of 1.3. In the same runs, ticks 51 to 80 of `dense` took 1,162, 1,160 and 1,265
CPU ms against 1,127, 1,174 and 1,130, a ratio of 1.03.

Through the CLI, once each, in seconds for the release and the new build: 400 ticks of `endemic` 22.8 and 24.6; 2,500 ticks of
1 million people in 16 shards 16.7 and 14.6, and in 256 shards 25.9 and 29.1. `realistic` exceeded my timeout of about 100 s
in both.

## Roofline

A C probe on the loaded development machine: an independent load from memory takes 7 to 15 ns per line, and a random
increment in 192 KB takes 0.7 to 1.0 ns. A shard's tick needs about 29,000 scattered lines and 120,000 increments, which is
0.3 to 0.55 ms. A profile of the main job's graph, 1.65 ms per shard:

| ms | Work |
|--:|---|
| 0.58 | Updates, columns, timers and digest |
| 0.39 | Local rows: their cache misses, and the additions at 1.9 ns each |
| 0.23 | Remote starts and stops |
| 0.20 | Listed calls, boundary entries and encoding |
| 0.13 | Wake draws |

The goal was about 1.05 ms. No single loop closes that gap.

## Each change by itself

All versions ran in one JVM on 16 shards of a loaded machine, ticks in turn, once each. Figures are executor time relative to
the release; differences below 0.03 are noise.

| Commit | Change | Workload | Before | After |
|---|---|---|--:|--:|
| e1f5ee1 | Incremental counts and pull | `endemic`; weighted | 1; 1 | 1.10; 0.89 |
| 002920a | Additions directly from the rows, prefetch by volatile loads | `endemic` | 1.11 | 1.41 |
| 96ad134 | The same with one copying load per line | `endemic` | 1.10 | 0.91 |
| 84c9bfc | Index of incoming groups with one edge | `endemic` | 0.86 | 0.90 |
| 7978c1b | One load that spans both lines of a record | `endemic`; jar | 0.84; 0.66 | 0.82; 0.59 |
| 7978c1b | Four targets loaded before their additions | `endemic` | 0.84 | 0.83 |
| 1635548 | Direct reads of sums, payloads in blocks, consecutive groups (together) | `dense`; `heavy`; `hub` | 1.13; 1.03; 1.31 | 1.06; 0.94; 1.13 |
| bb3e2af | Table of levels for attributes of up to 12 bits, prefetch of slots | weighted; `realistic` | 0.71; 0.82 | 0.63; 0.76 |
| bb3e2af | Sums gathered in blocks | `dense`; `hub` | 1.02; 1.09 | 1.00; 1.05 |

The generator's weights have 8 bits. Arbitrary real weights do not get the table's gain. The early boundary entries (84c9bfc)
and the flat edge loop with prepared draws (7aaef6a) were not measured by themselves; in profiles, the latter lowered the
jar's edge loop from 8.9 to about 8 ms per shard before its draws were vectorized.

## Rejected

- **The index of groups with one edge** (84c9bfc, removed in 43e9ce2). On 64 shards it was equal, for 9 bytes per person.
- **Prefetching all lines of long rows**: 0.84 against 0.82. **Batches of 96 rows** instead of 256: no change.
- Estimated only: bounds from the count and the largest weight (75% more pulls); ignoring stops until a periodic rebuild
  (more rows than the stops); a level per edge (30 bytes per person); Rice-coded batches (3 to 4% of a worker's CPU time,
  and a migration).

## Wrong guesses

- That a third of the edge visits would cost a third. The old cache was read sequentially at 0.9 ns per signal. A stop now
  loads its row from memory again, and short rows cost 1.9 ns per signal. The first version was slower than the release.
- That the compiler keeps a volatile load whose value is unused. My microbenchmark read the lines again inside its timed
  interval, which hid that the loads were gone.
- That touching the first and last byte of a record is free when they share a line. The second load costs three quarters of
  a miss. In Java, per line: summing bytes 14 to 17 ns, summing ints 10 to 11, copying floats 7 to 9.
- That the pull would add 0.5 ms per shard. With payloads, sorting and the model's reads it adds about 1.5 ms, in some twenty
  loops.
