# Pulling by column

In 0.2.0, the pull strategy was 48% of `realistic`: 24% for pulling and reading signals, 15% for wake levels on local edges and
9% on cut edges. The goal was 0.4 of that. **It is missed by far**; see the results. Two other goals were that a restore
builds no index, and that a closure costs nothing while it is not active.

## What a tick does

Counted in one shard of 195,000 people, per tick:

| | |
|---|--:|
| Local rows that start or stop; their edges | 3,946; 119,254 |
| Incoming groups that start or stop | 8,273 |
| Candidates by level; after the wake scale; woken | 3,147; 2,337; 1,921 |
| Local edges scanned by the pull; signals among them; signals on cut edges | 72,604; 6,511; 528 |

Tighter bounds could therefore save at most 18% of the pulls, and were not built.

## Design

- **Signals on cut edges are a list** of 8-byte entries: target, group and level. One scan per tick removes the stopped groups
  without reading the graph or calling the wake function, and another selects the entries of the candidates. This replaces
  the reverse index of cut edges, which every restore had to build.
- **Pulled signals are two runs per recipient**, local and remote. A block's read merges them into columns, and sorts only
  if parallel edges or interleaved ids require it.
- **The edge function** reads attributes from gathered columns, and is inlined into its loop by the compiler directive.
- **Levels are added in quads** of four edges. Keys are unpacked by vectorized loops, and targets are not copied.
- **Uniform signals are not pulled.** If the inbox has at most 8 distinct payloads, the engine calls the edge function once
  for each, with an edge that refuses to be read. If all are accepted with one probability, a sum of levels gives the count.
  `epidemic` reads no layer, and reads only counts, while no restriction is active. Sending the counted type in those ticks
  would be cheaper still, but would change stored batches and the results of forks.

## Results

12 weighted shards, one thread per build, both builds at the same time on three cores of an overloaded machine. The digests are
equal. Totals include the other changes up to b5effd17; the phases were profiled before uniform signals (first figure) and with them.

| | 0.2.0 | New |
|---|---|---|
| `realistic`, the pull strategy's phases, ms per tick | 36.0, 26.9 | 24.8, 23.3 |
| `realistic`, CPU ms per tick | 93.9, 82.7, 60.0 | 101.7, 66.2, 54.7 |
| Its restore and first tick, ms per shard | 38.5, 24.1, 17.8 | 12.7, 19.0, 12.3 |
| `endemic` without weights, CPU ms per tick, once | 26.3 | 22.0 |
| The same with a closure that is not active, once | 56.5 | 28.3 |

The phases take 0.69 and 0.87 of the release, and the spread between the runs is as large as the gain. In one earlier profile of
`covid` they showed no gain. An inactive closure costs 1.3 times instead of 2.2; payloads and the list of signals on cut edges remain.
A restore was not timed against 0.1.0.

## Each change by itself

Shares of a `realistic` profile, once each, on a machine whose speed varied by a third. Differences below 0.5 are noise.

| Change | Before | After |
|---|--:|--:|
| The list of signals on cut edges: changes of levels, and finding signals for the pull | 8.7 and about 2.5 | 6.6 and 1.3 |
| Levels in one fused loop per row, with two attributes (not committed) | 14.9 | 16.9 |
| Levels in quads, with the lookup inside the adding loop (not committed) | 14.9 | 16.0 |
| Levels in quads, with a separate lookup and rows divided without a branch | 14.9 | 13.9 |
| Gathering attributes without touching their lines first (not committed) | 2.4 | 3.9 |
| Inlining the edge function, with restrictions as tables by layer (together) | 5.7 | 3.6 |

## Wrong guesses

- That fusing loops would save their stores and mispredicted branches. C2 spilled the fused loops: 73 instructions per quad
  for the adding loop with its lookups. A core that shares its units ran about 6 instructions per ns, so time followed the
  instruction count, and the release's small loops were already near what scalar code gives.
- That a gather with 10 instructions per load overlaps its own cache misses. It took 31 ns per line, against 5 for a touch.
- That inlining leaves little of the edge function. It has about 330 instructions per signal, mostly bounds checks and
  reloads of the cursor's fields.

## Estimated only

- Keeping each started row's targets and levels for its stop: 3% of the release's tick, for 14 to 20 bytes per person.
- Memoizing the edge function by payload and attributes within a shard's tick: 2% of `realistic`, and a loss for `covid`.
- In `covid`, about half of the pulls are for people whom something else woke, and whom their signals cannot infect. An option
  that shows signals only to the vertices that they wake would save up to 8%, but extends the API.
- `covid` has a payload per infectivity, so its levels get no table and cost as much as before.

## A second pass, for `covid`

Shares of one profile each, on a loaded machine. Low prevalence is ticks 101 to 240, and the whole run ticks 101 to 500 or later.

| Change | Workload | Before | After |
|---|---|--:|--:|
| `dropUnlessWoken`: reading signals, with the pulls for people whom a timer or a test woke | Low prevalence | 6.8 | 1.4 |
| `ScaledWakeFunction`: levels on local edges from the table, times the sender's infectivity | Whole run | 10.4 | 9.7; only the levels themselves fell, from 6.9 to 5.2 |
| Slots by counting bits, instead of an array by vertex: assigning them and reading signals | `realistic` | 3.5 | 2.0 |
| A stop on a cut edge no longer loads its payload | `realistic`; an inactive closure | 0.7; 2.5 | 0 |
| A region of timers stays dense down to 3 due timers instead of 12, and a block's minimum skips empty words (together) | Low prevalence | 8.3 | 2.9 |

With a scaled function, a level is computed in integers from the table's value and the factor. A stop must subtract exactly what
the start added, whichever of them used the table.

Timed beside the prototype on 16 shards, the pull and the infection of `realistic` took 30 ms against 27, and local levels 17 against the
prototype's 24 with its sending. So the pull strategy was not the gap that its share suggested. The gaps were updates (about 18
against 5), signals on cut edges (13 against 3) and outputs (10 against 1). The prototype names remote targets and the end of a
broadcast in its batches, and encodes its outputs more simply; the bytes of stored runs rule out both.

Not built, each estimated at 1 to 3.5% of a tick:

| Option | Why not |
|---|---|
| An edge function by column | The reference engine evaluates every signal, and would be several times slower through an adapter for one edge |
| A wake scale by column | It needs a read-only block in the API |
| The counted signal type while no closure is active | It alone would make an inactive closure free, since payloads more than double the batches. Every sender would have to change its type when the closure starts |
