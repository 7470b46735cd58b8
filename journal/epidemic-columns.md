# The epidemic model, outputs and selections by column

In 0.2.0 the model's own code took about 100 of the 428 CPU ms of an `endemic` tick with 50 million people, in a flat
profile of calls per vertex. Outputs took 9% of `realistic`. Results and bytes had to stay those of the release.

## Method

12.5 million people in 64 shards, on three cores of a machine with a load of 25 to 65 on 32 hardware threads. Equal builds
differed by up to 20% in CPU time, so the figures are shares of one sampled profile each, not repeated timings. Other
phases became faster in between, which makes a later share look larger. `covid` has its capacities scaled by 12.5, and
covers ticks 20 to 400. The 210 pinned scenarios and the benchmarks' digests equal the release's.

## Design

Each step of a person's tick is one pass over a block, in the former order. A pass first selects its rows: susceptible
people before signals are read, since reading aborts an early update, and changed people before the writes. Wake flags and
broadcasts are derived for every row from its final state, which removed the cases by previous state. Seeds, doses, tests,
tracing and demography remain rules for one vertex.

The received signals are one array per block with the row of each position, so that rates and hazards are flat loops. Each
floating-point product and sum keeps its order.

## Each change by itself

| Change | Commit | Workload | Share before | Share after |
|---|---|---|--:|--:|
| The model by column (its own code, without calls of the engine) | 4e21b21 | `endemic` | 23% | 6.4% |
| Dwell guide in three loops, with the call of the distribution in its own | 7e1f389 | `endemic` | 6.4% | 4.9% |
| Up to 8 counters as a histogram in the bytes of a word | b33d15f | `endemic` | 1.8% | 1.1% |
| Groups looked up once per block, instead of for each of three additions | b33d15f | `realistic` | 10.9% | 3.6% |
| Rows appended by column | b33d15f | `realistic` | 1.3% | 0.4% |
| Rows merged and encoded in chunks | b33d15f | `realistic` | 3.1% | 2.7% |
| Immunity by column | 7e1f389 | `covid` | 2.3% | 1.1% |
| Regional closures once per recipient and per change of the sender's profile | 7e1f389 | `covid` | 2.8% | 1.7% |
| Tests and capacities on the affected rows only | 7e1f389 | `covid` | 3.9% | 3.4% |
| Selected vertices: prefetched cohorts, or a scan of the classes for a sparse class | 7e1f389 | `covid` | 4.0% | 2.0% |
| Setup rounds: no empty cohorts, one cohort from the third round, no sorting of cohorts | 7e1f389 | `covid` | 3.5% | 1.3% |

The shares before b33d15f are those of the block API's first, row-by-row output methods, which were slower than 0.2.0's.

## Whole ticks

0.2.0 and the build after these changes ran side by side on the same three cores, before the engine read signals by column.
`covid` took 844 against 925 and 551 against 600 CPU ms per tick, a ratio of 0.92, but its median tick was 8 and 17% longer in
wall time, and it allocated 57 instead of 15 MB per tick. Its updates fell only from 226 to 193 ms. `realistic` took 438 against
495 ms in one run.

## What failed

- **`signal-audit` by column** (5db2430, reverted). With one million vertices, in three alternating runs, `dense` took 0.87,
  0.98 and 0.99 of the CPU time, and `heavy` 1.19, 1.13 and 1.15. The cause for `heavy` was not profiled.
- **Variants' bookkeeping by column** went from 1.1% to 1.7% of `covid`. The former figure excludes its part of the 1.1% for
  the write-back of cached columns, so it gained nothing measurable.
- **One loop for the dwell guide**, as in the prototype, took about 5 ns per row with the rare call inside it.
- **A filter of cohorts without a branch** gained almost nothing (4.0% to 3.7%), and the cost model hardly ever chose the scan. A
  member of a cohort costs a cache miss, which was underestimated. The gain came with a prefetch and a doubled cost.
- **Encoding rows in chunks** was expected to take a third of the time. It still takes about 17 ns per row of three varints.

## What remains

Classifying the updated vertices for three selections takes 4.6% of `covid`; it needs a classifier by column in the API. A
table with computed groups, such as age bands, still evaluates them for each addition, because a field can change between two.
