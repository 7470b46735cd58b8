# Executing a sweep

Target: 100 replicates of 100,000 people for 200 ticks (`examples/sweeps/replicates.toml`) in 20 s on 16 cores, start-up
included. All figures are from 16 logical cores of a 32-core machine that other jobs kept at a load average of 40 to 95,
so wall times are pessimistic and noisy.

## Without a cluster

Replicates are independent, so each gets one thread, which needs no barrier, and all share one mapping of the graph.
The guess that this would be enough was wrong for the generator's default of 256 shards. A shard then has 390 people, and
the sweep executes 5 million shard ticks with a fixed cost of about 30 us each.

| Graph | Wall time | CPU time |
|---|--:|--:|
| `uniform`, 8 shards | 16.1 s | 118 s |
| `uniform`, 256 shards | 27.1 s | 356 s |
| `regional`, 256 shards | 28.8 s | 312 s |

Results do not depend on sharding, so the sweep now first copies such a graph into one shard (`ShardMerger`). Three
alternating runs on `uniform` with 256 shards, with a later engine; `sweep.csv` was identical each time:

| | Wall time | CPU time |
|---|--:|--:|
| As stored | 30.9, 23.9, 24.7 s | 245, 197, 216 s |
| Merged, including the merge | 10.2, 8.4, 8.5 s | 61, 53, 63 s |

The merge applies below 20,000 vertices per shard. That bound is an estimate from the fixed cost and was not tuned. Above
1 GB of heap, the merge is skipped. The reference engine, which has no shards, was not
tried: it builds its own copy of the graph for each run.

A fork recomputes its parent's ticks instead of restoring a snapshot. That needs no stored state, and costs little when
the fork is early in an outbreak. A late fork with many scenarios would gain from a shared snapshot.

## Through a cluster

4 coordinators, 3 workers and the client on the same 16 cores and one disk. The start of the cluster is not included.

| Shards | Condition | Wall time |
|--:|---|--:|
| 8 | First sweep after the start | 50.8 (earlier engine), 34.3, 32.6 s |
| 8 | Second sweep | 30.5 s |
| 8 | Second sweep, `--parallel 64` instead of 16 | 25.0 s |
| 256 | Stopped after 60 s | 13 runs completed |

This misses the target. With 8 shards:

- The scheduler admits runs in proportion to the workers' cores, about 6 at a time here. A run takes 200 ticks x 6.4 ms,
  plus 140 ms until its last tick is logged and committed, plus placement. That accounts for 24 of the 30 s, which is why
  submitting more runs at once gains little.
- A sweep costs about 240 CPU-seconds, of which 70 are in executors. The coordinators take 100, including their
  compilation and the client's polling. Even with unlimited admission, 16 cores would need 15 s.

With 256 shards, a tick takes 99 ms, although all executors together need 23 ms. The rest was not profiled; a cluster
exchanges, logs and checkpoints each shard separately.

### Merging before the upload

The sweep now uploads the merged copy, submits two runs per core (at most 32), and a run takes no more admission slots than
it has shards. The cost is a second, small graph on the cluster. A sweep of one run, or of a graph that exists only on the
cluster, is not merged. Alternating sweeps on one cluster with a later engine, at a load average of 15 to 27; `sweep.csv`
was identical with and without the merge:

| Graph | Submitted | Wall time | CPU time of the cluster |
|---|---|--:|--:|
| `regional`, 8 shards | As stored, 16 at a time | 22.0, 22.3, 18.5 s | 209, 179, 136 s |
| `regional`, 8 shards | Merged, 32 at a time | 13.4, 13.8, 13.3 s | 127, 116, 105 s |
| `uniform`, 256 shards | Merged, 32 at a time | 18.3 (first after the start), 13.2, 13.7 s | 207, 125, 116 s |
| `uniform`, 256 shards | Without a cluster | 5.8 s | |

The merge and the higher parallelism were not measured apart. The four coordinators still take nearly half of the CPU time.
A single run in 256 shards now takes 8 ms per tick on that cluster; the cause of the earlier 99 ms was not isolated.
