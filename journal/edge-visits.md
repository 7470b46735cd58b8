# Edge visits against the block kernel

After `sender-phases.md` and `remote-edge-visits.md`, `endemic` took 0.75 of the CPU time of release 0.2.0, and the
[block kernel](sampling.md) 0.47. The goal was 0.5, and I expected the signal phases to hold most of the difference.
**They do not, and the goal is missed:** on the product's graph layout, the kernel's signal phases cost about as much as the product's.

All figures are for 12.5 million people in 64 shards, on 4 threads of a shared Zen 5 host, where one build varied from 68 to
103 ms per tick. So each variant ran in its own JVM, and the JVMs executed their ticks in turn, with equal digests. A ratio is
the median over 100 to 200 ticks. Two JVMs with the same code usually differ by 1 to 2%, and at worst by 4%.

## What the layout costs

The kernel has its own adjacency, in which a sender names each remote target. I changed it to read the product's shard files
instead, through `RowBatch` and `BoundaryRows`, and to send boundary indexes. The table has CPU ms per tick. The kernels'
are medians of three alternating runs. The product's are shares of one profile at 2084cc0b, beside which the unchanged kernel
took 50.9 ms, so they are about 10% too high for this comparison.

| Phase | Kernel | Kernel on the product's layout | Product |
|---|--:|--:|--:|
| Locating and loading rows, with their boundary entries | 15.6 | 15.4 | 9.9 |
| Local increments | 7.6 | 6.2 | 10.3 |
| Sorting and encoding; in the product also recording the changes | 2.3 | 1.9 | 5.5 |
| Decoding and remote edges | 2.1 | 11.6 | 10.8 |
| Wake draws | 4.3 | 4.8 | 5.5 |
| **Signal phases** | **31.9** | **39.9** | **42.0** |
| Updates, timers, digest and verification | 11.2 | 11.4 | 25 |
| Whole tick | 44.9, 46.4, 46.7 | 49.7, 53.2, 52.8 | 67.6 |

The layout adds 11 to 15%, all of it at the receiver, which must look up each group's targets. Naming the targets at the sender
would need a migration of the graphs, triple the batches, and change bytes that stored runs must reproduce.

## Each mechanism by itself

| Without | Workload | Ratios of the tick | Decision |
|---|---|---|---|
| `GroupTargets`: up to three targets in 8 bytes per incoming group (7f59287e) | `endemic`; imported | 1.08; 1.06 | Kept |
| `WakeDrawCache`: 8 bytes per vertex with arbitrary ids | Imported | 1.15 | Kept |
| `RowChunks`: rows as a list of chunks of 8 targets, and copied remainders (767455ed) | `endemic` | 1.00, 0.99, 0.98, 1.00 | Deleted |
| Combining a hub's fan-in in runs (2084cc0b) | `hub` | 1.01, 1.02, 1.05 | Kept; no state |
| Prefetching the second line of long boundary entries (2084cc0b) | `endemic` | 1.02, 1.03, 1.00 | Kept; no state |
| Removing a sparse target with its last signal (205be81a) | 0.01% of the people cycling through the disease | 1.12 | Kept; no state |

205be81a also reads a block's counts in one loop when a vertex has 256 signals or more, which took that step from 0.9 to 0.6%
of the profile. The prefetch loops sum doubles instead of integers (676373cf), which leaves the integer registers to the
addresses of further loads. The figures of that change, and of the staged counts that 01e37726 reverted, were not recorded.

On an idle Zen 4 machine with 16 threads, deleting `RowChunks` (05577722) made no difference either: 132 (123-140) CPU ms per
tick against 129 (122-144), in seven alternations. That spread also limits the ratios in `docs/engine.md`, which have three runs each.

## Rejected

| Option | Commit | Ratios of the tick |
|---|---|---|
| Copying the rows to a flat buffer, then one loop, by single targets or by eight | adee4994 | 1.06, 1.06 |
| The same, with the copy in place of the prefetch | adee4994 | 1.13 |
| A loop per row with a loop for its last 0 to 3 targets | 6c0d7f69 | 1.05; imported 1.04 |
| A loop per row with three masked additions, not all of whose loads were prefetched | 6c0d7f69 | 1.00 to 1.04 in six pairs. With the longer prefetch it replaced `RowChunks` |
| Batches of 128 or 1,024 rows, or of 512 boundary rows | 6c0d7f69 | 0.99, 1.00, 1.00 |
| Shorter loops for 64-bit sums | 6c0d7f69 | `dense` 0.99 |
| Splitting groups before toggling them, and simpler lists of lines and chunks (together) | 579db170 | 1.04 |
| No encoding in early work | 579db170 | 0.91 of the row above, but the part after the inbox grows from 26 to 34 ms |
| One visit per sender: early updates add to an array of deltas, which the next tick merges | 7ee35265 | 1.05 at first; 0.99, 0.99, 1.01 after two rounds of tuning |
| `-XX:-UseFPUForSpilling`; no inlining of any method with a loop | | 1.00; 0.99 |

Late encoding presumably gains because `LocalRun` delivers a shard's local signals right after its tick, with the senders' records
still in the cache. It lengthens the critical path of a cluster, where I did not time it. The single visit saves about 4.5% of
the tick in cache misses, and clearing and merging the deltas costs almost as much.

## The remaining bottleneck

| Share of `endemic` | Work | Limit |
|--:|---|---|
| 17% | Loops that only wait for scattered lines: vertex records twice, rows, boundary entries and group elements | About 7 ns per load. Java has no prefetch instruction, so the misses do not overlap with computation |
| 17% | Increments, at 1.4 ns per edge with the work per row | C takes 0.5 to 0.8 ns on the same targets, with `add byte [memory]` and no overflow check. C2 emits at least six instructions per edge |
| 8% | Wake draws; 16% with imported ids | One hash per vertex and tick, which the digests require |
| 20% | About 20 short loops that locate, sort, encode, decode and toggle | None exceeds 2.3% |

A native routine for the first two rows might save a fifth of the tick; the system must be written in Java. Anything beyond that
needs fewer edge visits, which means [sampling at the sender](sampling.md) and other results for every seed.

## Wrong guesses

- That the increments wait for earlier store addresses. In C, loading the targets ahead gains only 0.1 ns, and in Java a
  software-pipelined loop took 1.26 instead of 1.14 ns.
- That cold counts or the overflow check make them slow. A second pass over the same targets took 1.14 instead of 1.31 ns,
  1.09 without the check, and a loop that only loads the counts still 0.82.
- That C2's spills in the large inlined methods matter. The disassembly is full of them, but compiling each loop by itself gains 1%.
