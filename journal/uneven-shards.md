# One shard with ten times the load

A shard runs on one thread. The starting design lets idle threads share the vertex ranges of a busy shard. That is not built.

`endemic` on `uniform` graphs with and without `--large-shard-factor 10`, in turn; ms per tick of `EngineBenchmark`:

| People | Typical shards per thread | Equal shards | One large shard |
|---|--:|---|---|
| 50 million, 16 threads, idle machine | 16 | 45.4, 43.8, 43.6, 36.1, 38.6 | 44.0, 45.2, 44.6, 41.1, 43.5 |
| 6.25 million, 8 threads, loaded machine | 4 | 11.2, 10.6, 10.7 | 23.5, 22.4, 23.5 |

The large shard starts first in both. It costs little while it is smaller than one thread's share. Beyond that it sets the
tick: 2.2 times in the second row, which has the standard cluster's ratio of shards to cores.

## Why not

- Threads can share a shard only within a machine. With 2 cores, perfect sharing would lower the second row from 10 shard
  times to 5, against 4 for equal shards. Splitting the shard gives all of the gain on any machine, and the importer
  already balances shards.
- Perfect sharing is out of reach. Wake draws, timers and updates divide by vertex range, but they are only about 35% of the
  tick (`engine-memory-traffic.md`). Sharing just those would save 18% of the large shard's time on 2 cores. Delivery
  writes to random vertices, so it needs a copy of the counts per thread and a merge.
- Replay compares the bytes of batches and output, so every range would need its own calls, rows, counters and capture
  barrier, merged in a canonical order.

The loss remains real for a load that is uneven only for a while, such as an outbreak in a few regions, on a machine with
many idle cores. Smaller shards are the remedy there.
