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

Forks first recomputed their parent's ticks, and now start from [saved states](saved-states.md).

## The second execution

Release 0.3.0 executed a built-in model once, so [a miscalculation was published](bugs/local-sweep-publishes-miscalculation.md).
The requirement was a second execution by default, with which a sweep that fitted into memory still fits.

The first plan was the child JVM that already replays jars and `verify = "all"`. It has a heap of its own, maps the user's graph
beside the command's private copy, forgoes the merged shards, and cross-checks. A built-in model is deterministic and needs none of
that. The chosen replay calls the same `LocalExecution` and compares the same `ResultHashes`, but in the command's JVM, after the
first execution has released its executors and completed its tables. It configures the model again, so the two executions share only the
graph, whose checksum is tested afterwards. Two executions in lockstep would find a difference earlier, but need twice the memory, and
were not built.

`endemic` on `regional` graphs, three alternating runs on three cores of a machine with a load average of 43 to 56. The times include
the start, and loading or merging the graph. Memory is the peak resident size of all processes, sampled every 50 ms. `sweep.csv` was
identical throughout.

| Sweep | Variant | Seconds | MiB |
|---|---|---|---|
| 12 replicates, 100,000 people in 256 shards, 200 ticks | 0.3.0, one execution | 5.7, 6.4, 7.2 | 291, 293, 292 |
| | **The same JVM** | 8.2, 6.9, 6.8 | 321, 295, 305 |
| | `"sampled"`, after the change | 6.1, 6.3, 6.7 | 284, 296, 289 |
| | The child JVM: 0.3.0 with `"all"` | 28.9, 29.9, 29.4 | 1,790, 1,735, 1,806 |
| 1 replicate, 2 million people in 12 shards, 60 ticks | 0.3.0, one execution | 5.9, 5.9, 6.0 | 518, 515, 509 |
| | **The same JVM** | 8.2, 7.4, 7.8 | 625, 581, 605 |
| | `"sampled"`, after the change | 6.3, 6.4, 6.7 | 514, 519, 515 |
| | The child JVM | 14.8, 15.0, 15.4 | 1,535, 1,350, 1,649 |

Fixed costs dominate these short sweeps; a long one approaches a factor of two. Most of the additional memory is garbage in a heap that
may grow: with `-Xmx48m`, the second sweep peaked at 466, 465 and 463 MiB before, and at 475, 482 and 484 MiB after.

Both executions use one machine's cores and compiled code, so an error that recurs in both remains. The sorting and encoding of the
agreed rows happen once, as for a cluster's run.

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
