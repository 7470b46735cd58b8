# The work of an epidemic that does not depend on signals

With [the event method](event-method.md), `realistic` and `covid` had no tabulated change, and their updates and outputs alone cost more
than the targets for whole ticks: 0.18 and 0.33 of `per_tick`. The goals for this part were 2 and 6 ns per person and tick. **It fell to less
than half for `realistic` and to 0.58 for `covid`, and both goals are missed.**

## Method

The builds ran in one JVM, each in its own class loader, and alternated every 4 ticks. Figures are the CPU ns of the Java threads per person and tick,
with a verification in every fourth tick. The graph is weighted and regional, with 3.125 million people in 16 shards. It ran on two threads of a
shared Xeon with a load of 25 to 190 on 32 hardware threads, so only figures of one run are comparable, and equal builds differ by up to 6%.

To remove transmission, nobody entered the contact state, and `S` had a timed transition to `E` with a mean of 25 ticks (`covid`: 150). That gives
about 0.043 and 0.021 changes per person and tick. Capacities were scaled to the population. Digests and counters were equal in every comparison
of one method.

## Tables or a cheaper model

| Option | Outcome |
|---|---|
| Extend the kernel's tables to branches, strata, variants, severity, rows, grouped counts and classes | Not built. `covid` needs nearly the whole model in them, so each rule would exist twice. The passes over the columns would be the same, and two sets of vertices would load each column twice |
| **Keep one model, move its remaining rules for one vertex to columns, and make the block's operations cheap** | Chosen. `per_tick` gains too |

`BulkBlock` has the few operations that `VertexBlock` lacks. It is outside the model API, and `PortableBlock` defines it for the reference engine.

## Each step

One run per column, ticks 301 to 420. Each row includes those above it.

| Step | `realistic` | `covid` |
|---|--:|--:|
| Before | 12.44 | 18.56 |
| [Vector forms](vector-api.md) of checksums, digest and timer scan | 11.88 | 17.25 |
| Rows encoded after each block, eight at a time; groups addressed by their packed attributes; vector forms of `selectRows` and of the counters' histogram | 8.92 | 16.61 |
| Branches, tests, cases, doses and classifiers by column; vector lookups; severity only in states with a severe transition; no pass of the kernel without a tabulated change | 6.44 | 13.49 |
| Classes read and scanned by bit plane; sparse signals read only for their targets; the model reports the periods that begin or end. It includes the removal of the detailed attempts from the update | 0.90 of the row above, in another run | 11.33 |

The steps were not timed in smaller parts. These are their items in single profiles, without transmission:

| Item | Workload | Before | After |
|---|---|--:|--:|
| Grouped counters, with their encoding | `realistic` | 1.9 | 0.6 |
| Rows | `realistic` | 1.5 | 0.25 |
| The kernel's pass that found no tabulated change | `realistic` | 1.1 | 0.03 |
| Isolation | `realistic` | 0.8 | 0.3 |
| Branches | `realistic` | 0.7 | 0.35 |
| Classifying and storing classes | `covid` | 4.0 | 1.6 |
| Finding the selected vertices | `covid` | 1.4 | 0.8 |

Later steps, each against the build before it, in one run:

| Change | Workload | Before | After |
|---|---|--:|--:|
| Closures, profiles, immunity and drawn infectivity by column | `covid` with transmission, ticks 281 to 400 | 43.4 | 40.9 |
| Those, and scanning a block's pages directly after its update | `covid`, verified in every tick as on a cluster | 11.9 | 11.1 |
| Tabulated changes while no selection is in use | `wavefront`, 12.5 million people, ticks 101 to 232 | 0.87 | 0.84 |

The last is within the noise; it was kept because it also allows early work. A birthday now skips two logarithms unless a death is possible in
that year. They were 0.14 of the 1.64 ns of `measles`.

## Whole ticks

a2bf4b70 against `per_tick` at 4f7194f9, for three seeds:

| Workload | `per_tick` before | `per_tick` after | `event` | Ratio | Target |
|---|---|---|---|---|--:|
| `realistic`, ticks 201 to 260 | 30.3, 31.5, 27.9 | 26.5, 27.6, 24.2 | 14.3, 15.8, 14.4 | 0.47, 0.50, 0.52 | 0.18 |
| `covid`, ticks 101 to 668 | 33.1, 31.5, 30.9 | | 17.3, 16.4, 16.1 | 0.52, 0.52, 0.52 | 0.33 |
| `measles`, ticks 1,201 to 1,800 | 3.63, 3.09, 2.59 | | 2.10, 1.70, 1.48 | 0.58, 0.55, 0.57 | 0.5 |

Without transmission, that commit took 4.63 against 9.88 for `realistic`, and 10.54 against 18.05 for `covid`.

## What failed, and wrong guesses

- **I estimated a scalar pass at 0.5 ns per row.** Here it costs 1 to 2 ns, so 2 ns per person allow about 200 instructions per change. The
  columns need about 20 scalar passes: a gather or scatter for each field, attribute, group and guide.
- **Streaming a column once before all of a tick's scattered reads** by attempts took 35.1 and 33.2 ns against 34.7 and 35.2. It was not kept.
- **Without vector loops, rows cost a little more** if they are merged with those of early updates: 6.5% of `endemic` with the transition
  list under `per_tick`, against 5.3%. Whole ticks took 1.05 and 0.99 of their former time. A chunk with a row above 8 bytes, as with 63-bit
  ids, takes the scalar path too.

## What remains

The profile is flat. Of 4.9 ns in `realistic`, about 1 is the first touch of 10 bytes of columns per person, 0.65 three writes with their digest
terms, 0.5 the count table, 0.45 verification and 0.25 the timer scan. `covid` touches 23 bytes per person. Its tests and waiting cases read three
columns that are nearly always 0. Fewer bytes and passes need the [packed word](event-kernel.md) with a branch in it, and a record for the other fields.
