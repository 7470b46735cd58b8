# Attempts under hazards that are not uniform

## Problem

The first kernel called the model for the bound of every edge, took a logarithm per point, sorted each tick's attempts, and sent them through the general
per-edge signals, which woke every recipient. `realistic` took 114 ns per person and tick, three times as long as under `per_tick`. The prototype takes 3.7.

## Method

`EngineBenchmark` on a weighted `regional` graph of 9,375,000 people in 48 shards, with three threads of a 32-vCPU Xeon whose other hyperthreads were busy.
Figures are CPU ns per person and tick, and parts come from CPU-time samples. The load moved whole runs by up to 40%, so a step's gain is that of its own
methods in one profile, scaled by the unchanged methods; it is good to about a fifth. `realistic` has 0.010 new periods, 0.056 spans of up to 8 edges, 0.072
candidates and 0.071 attempts per person and tick.

## Design

| Question | Options | Chosen |
|---|---|---|
| Which thresholds are signals | Those that the sender's closures and isolation leave, which needs a model call for all. Or all under a bound that holds for the period | The bound. There are 36% more signals, but three quarters of the local ones are only counted |
| The test against the bound | A logarithm, or P > (1 - x/16)^16 | The power. It is below exp(-x), exact in any engine, and vectorizes |
| The threshold in a record | Recomputed from the sender's key, which reads four columns and the row again. Or stored | P and the window's length, in one word. Two rational bounds of the logarithm decide nearly all comparisons |
| Layer and weight when due | Read from the graph, with three cache misses. Or stored beside the target | Stored if they fit 31 bits with it; otherwise the index in the row is |
| When the recipient decides | In its update, or before | Before, so only the infected wake, and a tabulated infection works under any hazard |
| Order of the model's blocks | Sorted by vertex, or as drawn | As drawn. A bitmap's prefix counts find the winner of each recipient. Only batches and captures are sorted |

Deciding local attempts in the tick of sending would save the list in transit, but a fork may change the recipient's immunity in between.

## Steps

| Step | Before | After |
|---|--:|--:|
| The design above, in scalar loops: the whole tick | 114 | 27 |
| The filter as two table lookups per edge and one comparison per 8, instead of a sum of logarithms per edge | 1.1 | 0.7 |
| Bounds from a table by packed layer and weight, and one loop per candidate instead of five | 1.7 | 1.0 |
| Points in rounds with the Vector API, instead of a first point and an enumeration | 1.3 | 0.45 |
| Exposures by column, with the tick's restrictions resolved once, instead of the edge function on a cursor | 0.75 | 0.25 |
| Chunks of 256 words in the calendar, prefetched when they are taken | 1.1 | 0.55 |
| One pass from due records to susceptible targets | 0.45 | 0.3 |
| Prefetching every line of a row's attributes, with the surplus words: unpacking plus prefetch | 1.35 | 1.0 |
| Weights of full precision, `endemic` on imported ids: the target in the record instead of the edge index | 3.7 | 0.8 |
| An outbreak with 1.8 attempts per contagious person and tick: equal segments for all senders; the whole tick | 87 | 71 |

## Results

Whole ticks against release 0.3.0, alternately, with the vector loops enabled from the start and a load average near 100. They include the gains of
[updates by column](updates-by-column.md).

| Workload | Event method | Release 0.3.0 | Ratio | Target |
|---|---|---|---|--:|
| `realistic` | 15.7, 16.8, 13.7 | 32.9, 31.2, 29.1 | 0.48, 0.54, 0.47 | 0.18 |
| The same: ms per shard for the first tick after a restore | 28.6, 15.9, 8.8 | 24.5, 16.3, 13.7 | | |
| `covid`, ticks 101 to 670, one run | 18.1 | 33.0 | 0.55 | 0.33 |
| `endemic`, weighted | 11.0, 10.2, 9.8 | 21.8, 18.6, 21.3 | 0.51, 0.55, 0.46 | 0.5 |
| `endemic` with the transition list | 9.3, 9.0, 9.8 | 19.7, 20.8, 19.3 | 0.47, 0.43, 0.51 | 0.5 |
| `endemic` with a closure that is not active | 9.5, 8.0, 9.1 | 10.9, 11.1, 11.8 | 0.87, 0.72, 0.77 | 0.5 |
| `endemic` on imported ids with weights of full precision, 8 shards | 16.4, 17.6, 15.4 | 26.8, 27.3, 26.1 | 0.61, 0.64, 0.59 | 0.5 |

These weighted runs of `endemic` are against one run of `per_tick` in the same build:

| Workload | Event method | `per_tick` |
|---|---|--:|
| Hourly ticks at a low prevalence, with periodic seeds | 1.1 | 2.4 |
| An outbreak that peaks at 47%, 8 shards | 19.6, 18.7 | 40.0 |
| An outbreak with `probability = 0.06` and 14 contagious ticks, 8 shards | 66, 76 | 64 |

Transmission is about 9.5 of `realistic`'s 14.5 ns: 5 to draw the attempts, 2.2 to send them, and 2 to decide them. The aim was 3.

A closure of everybody with the factor 0 could use the uniform path with a test of the layer. It was not built, because no example qualifies: they also have layer factors or seasons.

## What failed

- **Unpacking attributes took 17 ns per span, and 5 when it was repeated at once**, although the rows were prefetched. I blamed the instruction count and then the
  TLB. An 8-byte load at the end of a range reached a line that no prefetch had, and a column's data start 16 bytes into a line. One such miss costs about as much as ten prefetched lines.
- Streaming a recipient's column once for all blocks of a tick gained nothing in `covid`.
- Blocks of 64 rows instead of 256, to stay in the first cache level, gained nothing.
- I expected equal segments to gain several times at a full calendar. At a peak of 47% they gain nothing: a person is enumerated 1.8 times either way.
- Levels relative to a state's highest bound fit a byte, but a weight of 0 makes the stored range reach infinity, and then every edge was a candidate. They are absolute now.
- My estimates assumed four instructions per cycle. With busy sibling threads the loops reach two, and vector loops one.

## What remains

A period reads about 12 cache lines of the graph, at 10 ns each, so this part cannot go below about 1.2, and about 2.5 with the calendar and the recipients' columns. The
prototype has one array of 4 bytes per edge in canonical order, with target, layer and weight, which it filters 16 edges at a time. The stored
format has three packed columns, and cut edges apart; a row in that form might remove half of the sampler (an estimate), at 120 bytes per person.

A window whose attempts exceed the calendar's 32 bytes per vertex is enumerated again in each segment. With more than about one attempt per vertex and tick,
that is every tick, and the method is no faster than `per_tick`.
