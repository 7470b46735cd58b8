# Incremental checkpoints

## Problem

A whole checkpoint of a 3 GB shard uses 47 s of a machine's byte budget on each of its three replicas, however little
has changed.

## Options

1. **Dirty pages in the engine.** Not built: it adds a write barrier to every tick of every workload.
2. **Content-hashed blocks.** The first plan; not built. Graph updates are scattered, and a page has 512 rows, so
   changing 1% of a column changes 99.4% of its pages. Pages also vary in size, which shifts all later bytes.
3. **Byte comparison with the base file**, frame by frame. Chosen: no engine change, no index in memory, no hash
   collisions, and it works directly after a takeover. A changed 8-byte value costs about 10 bytes. The price is one
   sequential read of the base, charged to the budget at half the price of a write.

A delta is cumulative, so a replica has at most two files and one rename installs either. A chain of deltas would write
less on drifting workloads, but needs compaction; not built.

## Measurements

`CheckpointBenchmark`, one shard of 195,313 vertices, base at tick 0. CPU time, three alternating repetitions per row, on
an overloaded machine.

| Workload | Ticks since the base | Whole | Delta |
|---|--:|--:|--:|
| `heavy` (a) | 16 | 101.6 MB | 4.1 MB |
| | 64 | 101.6 MB | 14.1 MB |
| | 256 | 101.6 MB | abandoned after 3.4 MB, 33-53 ms |
| | 1,024 | 101.6 MB | abandoned after 1.3 MB, 13-15 ms |
| `heavy` (b) | 256 | 3,003 MB | 53 MB |
| | 4,096 | 3,003 MB | 647 MB |
| One sender, no relays | 16,384 | 100.0 MB | 0.03 MB |

| CPU time | Write whole | Write delta | Restore whole | Restore with delta |
|---|--:|--:|--:|--:|
| (a), 64 ticks | 214-329 ms | 244-360 ms | 126-157 ms | 141-194 ms |
| (b), 4,096 ticks | 5.4-7.7 s | 6.5-7.1 s | 6.8-8.5 s | 7.4-9.0 s |

A delta saves disk and network traffic, not CPU time: capturing and digesting the state dominates.

**Deltas gain nothing on `heavy` at the default interval**, which is about 1,000 ticks for (a) and over 35,000 for (b).
There a delta is abandoned and costs 1.3% more bytes. A wrong guess: with 0.6% of the vertices changing per tick, we
expected a gain, but a cluster still wrote 5.0 GB for two 100 MB shards in 60,000 ticks, because the changes drift over
all vertices. With the same 3% changing in every tick, 30,000 ticks wrote 0.85 GB, of which the six bases are 0.6 GB.

## Decision

States of 64 MiB or more try a delta first, and abandon it once it exceeds a quarter of the bytes compared plus 1% of the
base. Smaller states are always written whole.

## Removal

Deltas gained nothing on either `heavy` workload, and only a model that keeps changing the same few vertices of a large state
profited. Their writing and their separate download are deleted, with `CheckpointBenchmark`; 8c1ccae has them. A stored delta still
opens, is served to followers together with its base, and disappears with the next checkpoint.

Merging a stored delta into its base at start-up would have removed the reading code from replicas too. It was not built: it needs
disk for a second copy at the moment when a replica must be recovered.
