# Release 0.1.0 on one machine

A local cluster of 4 workers and 4 coordinators with default settings (three replicas, fsync, digests), confined with its
client to 16 cores of a 32-core AMD EPYC virtual machine. Tick times are those between the commits that a client sees,
polling ten times a second, after a warm-up of 100 ticks or a quarter of a shorter run. The comparison is a hand-written
Java kernel with no model API, network or log, timed alternately on the same cores. Each list of figures gives
consecutive runs. See also [many machines](measurements-0.1.0-clusters.md) and [the engine alone](../docs/engine.md).

```sh
taskset -c 0-15 benchmarks/driver/local.py endemic --ticks 600 --verified-ticks 20 --seed 60612
taskset -c 0-15 benchmarks/driver/local.py endemic --people 5000000 --shards 64 --ticks 1000 --seed 60612
taskset -c 0-15 benchmarks/driver/local.py dense --ticks 9 --seed 8213
```

## `endemic` on the `uniform` graph

The machine was otherwise idle, and each run had a new cluster. The first 20 digests were checked against the reference
engine.

| People, shards | ms per tick | Kernel | Ratio of medians | Target | First commit (target 10 s) |
|---|---|---|--:|---|--:|
| 50 million, 256 | 52.0, 55.2, 52.9 | 37.0, 34.5, 35.1 | 1.51 | 1.5: narrowly missed | 4.3 to 5.8 s |
| 5 million, 64 | 8.6, 9.0, 8.2 | 4.2, 4.2, 4.1 | 2.1 | 2.5 | 2.5 to 2.8 s |

At 50 million people that is 1.7 billion signals per second, with 6% of the people infectious.

| At 5 million people | ms per tick | Relative to tickgraph |
|---|--:|---|
| Spark GraphX 4.3, `aggregateMessages` | 410 | 48 times (target 35) |
| Giraph 1.3 | 372 | 43 times (target 35) |
| [a402a2c](baseline.md) | 18.3, 16.1, 18.1 | 2.1 times |

GraphX and Giraph ran once, at the same time on separate sets of 16 cores, and were timed over ticks 101 to 125 only.

**In the following sections other programs shared the machine and its disk.** Consecutive runs used one cluster, so the
first had cold JVMs.

## Memory and garbage collection

`endemic` on 50 million people for 300 ticks, with every digest checked. Memory is sampled from `/proc` once a second, and
pauses come from `-Xlog:gc`. These runs took 49, 55 and 59 ms per tick, and the kernel 42, 51 and 54.

| | Measured | Target |
|---|---|---|
| Peak anonymous resident memory of the workers, JVMs included | 12.1, 12.1, 12.4 GB: 242 to 248 bytes per person | 250 |
| Longest GC pause, loading included | 67, 19, 33 ms; 17 of 298 pauses exceeded 20 ms | 20 ms: [missed](garbage-collection.md) |
| An idle worker | 131 to 136 MB at its start, 110 MB after 15 s | 150 MB |

A worker with spare memory and at most 128 replicas also keeps its replicas' graph files in memory, which these did not.

## `dense`

At 50 million people, each tick sends 1.5 billion signals and writes 2.9 GB of logs to the one disk. The disk floor is
that size over the bandwidth of four `dd` processes with direct I/O after each run. The target is 1.3 times the floor.
Runs had nine ticks, every digest was checked, and none had a takeover or migration.

| | Cold | Second | Third |
|---|--:|--:|--:|
| Seconds per tick | 3.33 | 2.02 | 1.33 |
| The same without a warm-up | 3.0 | 2.1 | 1.5 |
| Disk floor | 2.1 | 2.3 | 1.9 |
| Kernel, `pull` | 0.26 | 0.23 | 0.25 |
| Longest GC pause, ms | 221 | 316 | 226 |

The warm runs meet the target and the cold one misses it. The floor is uncertain, since the disk's bandwidth varied from
1.0 to 1.9 GB/s; at the highest, only the third run would meet it. The workers held 35 GB. At 5 million people and 32
shards, 50 ticks took 262, 289 and 295 ms each, with a floor of 290 ms.

## `wavefront`

On 50 million people, 1,000 ticks took 15.3 and 8.4 s from submission to completion; 300 ticks' digests were checked.
The workers' CPU time in the second run follows the activity. The target is 2% of an `endemic` tick at 0.01% sending.

| Ticks | People sending, mean | Shards awake, mean | CPU-ms per tick | Share of an `endemic` tick |
|---|--:|--:|--:|--:|
| 238 to 303 | 0.015% | 69 | 22 | 2.9% |
| 304 to 999, of which 674 execute no shard | Nearly 0 | Below 1 | 0.7 | 0.1% |

## Other graphs

Three runs each, of 300 ticks with 100 digests checked (3,000 and 1,000 at 100,000 people).

| Workload | People, shards | ms per tick | Remark |
|---|---|---|---|
| `endemic` on `regional`, heavy-tailed | 5 million, 64 | 15.6, 8.0, 7.6 | 1.2 billion signals per second |
| `skewed`: one shard has ten times the load | 5 million, 64 | 9.9, 8.5, 7.5 | |
| `endemic` on weighted `regional` | 5 million, 64 | 20.4, 19.6, 19.0 | 2.5 times the time per signal |
| `realistic` | 5 million, 64 | 29.6, 30.9, 29.7 | 3.6 times the time per signal (target 2: missed) |
| `endemic` on `uniform` | 100,000, 4 | 1.4, 1.1, 0.9 | |

## Other commands

| Operation | Cores | Measured | Target |
|---|--:|---|---|
| Generate 50 million people | 16 | `uniform` 12 to 19 s; `regional` 28 to 32 s ([loaded machine](graph-generation.md)) | 60 s |
| Upload that graph, all replicas on one disk | 16 | 19 to 25 s | |
| Import 75 million CSV rows | 16 | 22 to 26 s | |
| Import 750 million rows | 16, shared | 954 s with 2.5 cores obtained on average; [not timed on idle cores](import-pipeline.md) | 600 s |
| Reference engine, 50 million people, `uniform` | 32 | 300 ticks in 47 s, loading included: 156 ms per tick | 180 ms |
| Sweep of 100 runs of 100,000 people | 16 | 8.4 to 10.2 s; through a cluster 13 to 18 s ([loaded machine](sweep.md)) | 20 s |
| `cluster start` | 2 | 14.7 s | 20 s |
| `demo` | 2 | 22.1 s | |
