# Layout of a graph shard file

## Problem

A tick of the main job reads the adjacency rows of about 6% of the vertices and is bound by cache misses. The same
bytes are copied to three replicas at about 150 MB/s. Both favour short rows. But per-edge sends, uncombined delivery
and attributes need much more data than a broadcast, and a shard must be writable without the other shards.

## Decisions

Sizes are bytes per person at 50M people, mean degree 30, 8% cut and 256 shards. The totals are measured: 138.5 for
`uniform` and 146.1 for `regional`. The entries below are arithmetic; the alternatives were not built as files.

| Data | Chosen | Alternative |
|---|---|---|
| Local targets | 3 bytes, read with a masked 4-byte load: 83 | 4 bytes: 110. Delta varints: about 60, with a serial decode and no random access for per-edge sends |
| Sender's cut data | 4 bytes per (vertex, destination shard), at the end of the row: 9.6 | A separate array: equal size, one more cache line per sender |
| Offsets | Three interleaved counters: 12. They give the row address, attribute index and out-degree | Two counters: 8, without the out-degree, so the sender cannot count signals |
| Remote ids, group offsets | Bit-packed columns outside the rows: 18 | int64 ids and int32 offsets: 58 |
| `layer` | 2 bits: 8 | One byte: 32 |
| Vertex ids | Column of id minus index: 0 when contiguous | A flag and a second code path |

Three-byte targets limit a shard to 2^24 vertices, ten times a shard of the 400M graph.

Sender and receiver agree on a boundary index without communicating, since both sort the same set of source ids. The
sender addresses a single cut edge by its offset in the receiver's group, and not by the target's local index, which
it could not know without the receiver's id table. One file cannot be validated against another, so every shard
records the hashes of its outgoing cut edges minus those of its incoming ones, and the manifest requires a zero sum.

## Read speed

`RowLayoutBenchmark` on `graph generate --people 6250000 --shards 32`: one thread, local edges only, 6% of the vertices
sending, rows touched in batches of 64 before use. The variants alternate and their checksums agree. The machine (AMD
EPYC, 32 cores) had a load average near 30, so only ratios within a column mean anything. Figures are ns per signal:
median (range) of 9 rounds.

| Variant | Default flags | Kernels not inlined | Transparent huge pages |
|---|--:|--:|--:|
| Heap `int[]` | 5.4 (4.9-6.2) | 3.3 (3.2-3.6) | 3.4 (2.8-5.3) |
| Native segment, 4 bytes | 8.2 (6.4-9.7) | 5.1 (4.9-5.9) | 6.2 (4.8-8.2) |
| Mapped file, 3 bytes, `GraphShard` accessors | 10.9 (8.0-11.6) | 6.3 (6.2-7.2) | 7.1 (6.1-11.8) |
| The same, a batch's rows copied into one array | 9.1 (6.1-10.4) | 5.2 (4.9-5.9) | 6.0 (5.4-8.4) |
| Raw addresses, 4 bytes | 7.1 (6.3-7.9) | 4.3 (4.1-4.8) | 6.2 (5.5-9.3) |
| Raw addresses, 3 bytes | 6.7 (4.9-7.6) | 4.0 (3.9-4.7) | 6.1 (5.2-9.9) |

Wrong guess: that the JIT compiler would hoist a segment's bounds and liveness checks and make the accessors as fast as
an array. They take twice as long, probably because rows of 28 elements do not amortize the loop setup. The first three
variants suggested that 3-byte targets were a mistake. Copying rows to get one long loop recovered only a third of the
gap. With addresses computed once per batch and read through a constant segment, 3 bytes are no slower than 4. So the
encoding stayed, and an inner loop should use raw addresses. That is safe only on a validated file: `GraphShard.open`
checks every offset and index, in 25 to 39 ms for a 28 MB shard. The remaining gap to the heap array was not explained;
the array variant reads 4 bytes of offsets per vertex instead of 12.
