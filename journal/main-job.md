# Why the main job is not halved

The goal was half of the time of 5bd9ed4. [The result](../docs/performance.md) is 0.72; the runs with 4,000 and 20,000 ticks used
fb99e50, and the others f4c48d5.

## Where a tick goes

Mean phases of the worker that reports last, in ms per tick of the main job:

| | Compute | Exchange | Encode | Barrier | Executor time of all shards |
|---|--:|--:|--:|--:|--:|
| 5bd9ed4 | 23.5 | 6.9 | 0.5 | 8.3 | 1,056 |
| fb99e50 | 16.5 | 4.0 | 0.6 | 6.4 | 763 |

- **Executors.** The plan assumed 0.55 of their CPU time. [Incremental signals](incremental-signals.md) gave about 0.8, so 763 ms on 64
  cores are 11.9 ms of the 19 ms goal even with perfect balance.
- **Other CPU use.** Thread samples from the tuning runs show, per worker and tick, about 19 core-ms in compute threads, 4.5 in the event
  loop and 8 in the machines' network tunnel.
- **The slowest worker.** In traces it computes 1.8 times as long as the mean. It is a different worker in most ticks, with a stall of
  about 15 ms, and a host's slow periods last 20 to 100 ticks. I expected [a better planner](planner.md) to remove most of the imbalance,
  but a migration takes longer than such a period.
- **Pauses** cost a factor of 1.3 over 3,000 ticks, against a goal of 1.15. The main job still makes 1,065 migrations; 5bd9ed4 made 1,272.

[Thread priorities](thread-priorities.md) and [warm-up](warm-up.md) have the other experiments.

## Other workloads

| Case | Measured | Goal | Largest known cost |
|---|---|---|---|
| `realistic` | 109 ms per tick | 40 ms | Executors: 3,222 ms per tick, and the last worker takes 1.9 times the mean. Its longest commit gap grew, probably because a restored shard builds its reverse index |
| `examples/covid.toml` | 272 ms per tick, and 440 ms in ticks 270 to 345: 3.5 times `realistic` | 1.5 times | The setup rounds of [selections](selections.md) |
| A model jar | 1.26 times the built-in model per tick, and 13 s more to the first commit | 1.1 times | Not profiled on these machines |
| 8 workers per machine | About 1.45 times one worker, on an intermediate build that lost a machine | 1.1 times | Not measured on the final build |

Each is one run.
