# Remote edge visits

In release 0.2.0, a remote start or stop of `endemic` cost 37 ns: 75 of a tick's 428 CPU ms, all after the tick's release.
A shard has about 8,300 of them per tick, in some 400,000 incoming groups. The goal was 40 ms. **It is missed:** see the result.

## Design

- Sections are decoded into the thread's workspace, toggled and split in one loop, and delivered at once. Since early batches
  were deleted (`early-work.md`), they pass no checksummed list.
- For a type that only counts, `GroupTargets` has 4 bytes per group: the target of a single edge, or the first of two edges.
  It is built in early work once there have been as many lookups as groups, about 50 ticks after a restore.
- All targets are listed before any count is changed, because the lookups evict the counts from the second-level cache.
- A gap is decoded without a branch on its size. A start draws only for its waking targets, and keeps only the successes.

## Roofline

A probe with 8,000 ascending lookups in each of 256 arrays of 1.6 MB, on the loaded machine, in ns per lookup:

| Loop | ns |
|---|--:|
| Into an `int[]`, in one or in two ascending passes | 8.1, 8.1 |
| Into a `float[]`, in one or in two passes | 6.9, 6.9 |
| Into a `float[]`, four interleaved streams | 8.8 |
| Reading the whole array | 8.9 |

At this density a lookup costs almost as much as reading the whole array, so only fewer bytes help. The graph has two such
arrays and the table one. Each further loop that compacts a list costs 1 to 2 ns per element.

## Options

Versions ran in one JVM, each in its own class loader, and executed their ticks in turn: 12.5 million people in 64 shards,
3 threads of a loaded machine. Ratios are medians over the ticks, for each third of one run. Equal code differed by up to 2%
between class loaders, and by more between runs. They are of the whole tick.

| Change | Against | Ratio | Kept |
|---|---|---|---|
| No recorded lists, with `vectorized-scans.md`; no table | The version before | 0.96, 0.97, 0.96; another run 0.95, 0.95, 0.94 | Yes |
| The same with a table of single targets (b12c72a) | The version before | 0.95, 0.92, 0.93; 0.95, 0.94, 0.95; 0.88, 0.88, 0.89 | Yes |
| No table, and the graph's arrays gathered without a prefetch | b12c72a | 1.05, 1.06, 1.05 | No |
| No table, and an index of 4 bits per group instead of the edge starts (c4a712a) | b12c72a | 1.03, 1.05, 1.04 | Reverted |
| A prefetch loop before the table's gather loop | b12c72a | 1.00, 1.04, 1.02 | No |
| The gather and the compaction of single targets in one loop | b12c72a | 1.08, 1.09, 1.08 | No |
| Groups with two edges in the table, a `float[]`, and no exact draw in early work (together) | b12c72a | 1.00, 0.98, 0.98 | Yes |
| Toggling and splitting in two loops | One loop | 3.0% of the profile against 2.5% | No |

The table's gain by itself is thus between 0 and 5%, and 4.4% by a profile of both versions in one JVM. An earlier table had
gained nothing (`incremental-signals.md`). The compact index would also serve types with payloads, in an eighth of the memory,
but its arithmetic costs half of the miss that it saves. It was not timed on `realistic`, where locating edges is under 3% of
a tick and the wake function of remote edges 5%.

## Result

Profile samples in 200 ticks of `endemic`, release 0.2.0 and 32487d4b in alternating JVMs. The machine's load fell during the
runs, most within the first pair. The draws of remote starts count as wake draws here.

| Phase | Release | New | Ratios | Goal |
|---|---|---|---|--:|
| Decoding and remote edge visits | 458, 376, 279 | 270, 246, 203 | 0.59, 0.65, 0.73 | 0.53 |
| Wake draws | 299, 199, 152 | 159, 127, 106 | 0.53, 0.64, 0.70 | 0.63 |
| Timer scan | 132, 114, 82 | 67, 65, 46 | 0.51, 0.57, 0.56 | 0.59 |
| All three | 889, 689, 513 | 496, 438, 355 | 0.56, 0.64, 0.69 | 0.56 |

The median makes 79 of the release's 124 ms. Three earlier pairs, a few changes before and under more load, gave only 0.88, 0.89
and 0.87: these phases wait for memory. With `-XX:UseAVX=2`, one pair gave 0.87. With imported ids, the cached draws and the
lookups of ids leave the wake draws at about 14% of a tick.

## Wrong guesses

- That the copies between lists were the cost. Removing them alone left the phase at 17.9% of the profile, against 17.8%. The
  exact draws had become slower, because they read a cold bit set of large counts, which is nearly always empty.
- That one ascending pass over starts and stops would share cache lines. The probe shows no difference.
- That a loop with a cache miss hides its other instructions. If the address of a store depends on the missing load, the misses
  seem to stop overlapping.
