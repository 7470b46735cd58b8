# Updates in blocks

In 0.2.0 an update was a chain of calls for one vertex, and cost 83 ns in a flat profile. Updates were 29% of an `endemic`
tick. `BlockProgram` gives the model a block of vertices instead, and each read, draw, write and broadcast is a loop over it.
The [prototype](sampling.md) that suggested this fixes its scenario and its widths; the API may do neither.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a rule acts on some rows | A sub-block: `selectRows` compacts the matching rows, and later loops are dense | A mask or selection vector as an argument of every operation. It doubles the API, and each loop becomes indirect or branches |
| Type of a column | `long[]` or `double[]`, lent from a pool until the block ends | Arrays of the stored width. A model's loop would depend on a width that differs between shards |
| Wake flags and repeating broadcasts | One call with a column of conditions | A sub-block for "start" and one for "stop". The selections cost more than the calls |
| Per-vertex programs | The same loop calls them for each row, through `ColumnCache` | A second executor |
| The reference engine | `SingleVertexBlock` in `api`, which maps a block of one row to `Vertex` | A block implementation of its own. This one also defines each operation in terms of the per-vertex API |
| Order of effects | The engine restores the order of vertices, so batches and output keep their bytes | Bytes that depend on the block length. Stored runs could not be replayed |

The random models found one case that I had missed: per-edge sends are encoded in call order, so they must be made in
ascending order of rows.

## Block length

`endemic`, 12.5 million people in 64 shards, on shared cores. The figure is the time of the updates as a percentage of the
rest of the tick, which removes the host's drift. Each is one profile.

| Variant | Updates |
|---|--:|
| 64 rows | 59.0 |
| 128 rows | 48.1 |
| 256 rows | 44.8 |
| 512 rows, one loop that reads the old value and writes the new one, and fewer counter passes in the model | 38.7 |

I expected short blocks to win, because all their columns fit into the L1 cache. They lost: a sub-block has a fraction of the
rows, and the fixed cost of each short loop then dominates. Fusing the read and the write took `writeColumn` from 9.7 to 7.8
in the same unit.

## Result

The goal was half of the CPU time of 0.2.0; [the result](engine-regressions.md#release-030-against-its-predecessors) is 0.75 for `endemic`. Shares of a
profile misled me: every phase shrank a little, so the shares barely changed. On an 8-core machine with 25 million people, an
earlier build took 205 ms per tick, the release 230 and the prototype 120. Updates were the largest gap, about 60 ms against 23:
an update passes through some 30 loops of 1 to 3 ns per row. Receiving and wake draws followed, with about 42 against 21.

| JVM option, one run each | CPU ms per tick |
|---|--:|
| None | 207 |
| Huge pages for the heap | 209 |
| The same with the parallel collector | 195 |
| Huge pages, without safepoints in counted loops | 203 |
| Huge pages, 32-byte vectors | 234 |
| Huge pages and the parallel collector, without vectorization | 308 |
