# Generating one shard alone

## Problem

50M people must be generated in 60 s on 16 cores, and 400M on machines that each hold a few shards. A cut edge is in
two files, so two machines must produce it identically.

## Options

Only the third was built.

1. Every shard draws its edges and sends the cut edges to their other shard. This needs an all-to-all exchange and
   temporary storage, and one lost shard cannot be regenerated alone.
2. Every shard replays all other shards' cut edge streams and keeps its own edges. At 256 shards that is 60M draws per
   shard, for 3M edges of its own.
3. Fix the edge count of every ordered pair of shards first, and give each pair its own random stream, which both
   shards replay. Each cut edge is drawn twice. The table of counts is quadratic in the shard count (134 MB at the
   limit of 4,096), and makes the edge count and cut fraction exact.

The cost of option 3: a remote endpoint must be drawn from the remote region's size alone. The heavy tail therefore has
a closed form (rank = n × u², mapped to a vertex by a modular multiplication), and all cut edges are in the `community`
layer, because a remote person's age is unknown. There are no commuters.

## Measurements

AMD EPYC, 16 of 32 cores, other jobs running (load average 11 to 38), written to disk with fsync. Two runs each.

| 50M people, 256 shards | Time | Size |
|---|--:|--:|
| `uniform` | 17.9 s, 12.1 s | 6.92 GB |
| `regional` | 32.0 s, 27.9 s | 7.30 GB |

The first version met the target, so it was not profiled or tuned. `graph info` verifies either graph in 3.3 s.

| One shard, one thread | Time | Heap estimate | Ran with |
|---|--:|--:|--:|
| Shard 0 of 400M `regional` (1.36M people, 228 MB) | 13.5 s, 15.9 s | 1,008 MiB | `-Xmx1500m` |
| Shard 0 of 50M `uniform` with a hub of 5M edges (109 MB) | 3.0 s, 2.2 s | 364 MiB | `-Xmx700m` |

Degrees in `regional` at 195,000 people per shard: 5 at the 1st percentile, 28 at the median, 93 at the 99th and 246 at
the 99.9th; the maximum at 50M is 9,065. 0.04% of the edges repeat a pair.
