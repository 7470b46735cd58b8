# Why the main job is not halved

Twice the goal was about half of the previous release's time. 0.2.0 reached 0.72 of 0.1.0, and the block engine 0.83 to 0.88 of 0.2.0.

## 0.2.0: where a tick goes

The main job took 560 s against 779 s, and 4,000 ticks with pauses 150, 142 and 150 s against 207, 208 and 202 s. Those runs used
fb99e50, and the others f4c48d5.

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

## 0.2.0: other workloads

| Case | Measured | Goal | Largest known cost |
|---|---|---|---|
| `realistic` | 109 ms per tick | 40 ms | Executors: 3,222 ms per tick, and the last worker takes 1.9 times the mean. Its longest commit gap grew, probably because a restored shard builds its reverse index |
| `examples/covid.toml` | 272 ms per tick, and 440 ms in ticks 270 to 345: 3.5 times `realistic` | 1.5 times | The setup rounds of [selections](selections.md) |
| A model jar | 1.26 times the built-in model per tick, and 13 s more to the first commit | 1.1 times | Not profiled on these machines |
| 8 workers per machine | About 1.45 times one worker, on an intermediate build that lost a machine | 1.1 times | Not measured on the final build |

Each is one run.

## The block engine

The goal was 0.6 of 0.2.0, or about 350 s. [The alternating runs](#figures-of-7c7ed797) used 7c7ed797. Medians of their phases, in ms per
tick of the worker that reports last:

| | Compute | Exchange | Encode | Barrier | Executor time of all shards |
|---|--:|--:|--:|--:|--:|
| 0.2.0, 2,101 ticks | 22.0 | 3.4 | 0.8 | 7.1 | 835 |
| 7c7ed797, 2,101 ticks | 18.4 | 3.4 | 0.8 | 7.4 | 612 |
| 7c7ed797, 20,000 ticks | 11.7 | 3.2 | 0.6 | 7.1 | 529 |

- **Executors** take 0.73 of their former time, where the plan assumed 0.5; see [updates in blocks](block-api.md).
- **Exchange and barrier**, 10 ms, did not change. They are three crossings of a network whose shortest round trip is 3 ms, and the wait for a
  coordinator that shares its host. [Less work outside the executors](worker-overhead.md) did not shorten them.
- **The start** weighs more in a faster run: the first 750 ticks take 1.5 to 1.7 times as long as later ones (0.2.0: 1.5; goal: 1.4).

Whole main jobs, each on other machines and so not comparable within 20%:

| Build | Seconds | Faults besides pauses |
|---|--:|---|
| 0.2.0 | 617.5 | Kills instead of power losses |
| 0.2.0, on the seeds of the last row | 465.7 | The same |
| 25d7f816 | 504.5 | The standard load; gap at a pause: median 0.30 s, longest 2.62 s |
| 7c7ed797 | 490.9 | Kills, a partition, and two coordinators at once |

The last run's gap of 27 s first looked like a regression of the failover. It was the driver: each machine killed "the run's coordinator" according
to its own poll, and one polled after the failover, so two of four voters were down for 20 s. The driver now selects its target 50 ticks earlier.

With 8 workers per machine, 590cb471 took 97.8 and 90.2 s for 3,000 ticks with pauses, against 78.7 and 83.5 s with one (goal: 1.1 times).

## Figures of 7c7ed797

On the standard cluster, with `verify = "sampled"`.

Three runs of each version, alternately and with pauses. Their digests are equal. The later checks, up to commit 2eab0375, added no measurable time to that run, or to 1,000 ticks of the
example jar, which is idle after tick 48: 22.4 against 23.1 s and 13.1 against 13.0 s, as medians of three alternations with 13f59b9b.

| | Commit 7c7ed797 | 0.2.0 | Ratio |
|---|---|---|--:|
| `endemic`, 2,101 ticks: wall time, s | 65.6, 69.0, 71.2 | 80.0, 74.5, 78.7 | 0.88 |
| ms per tick | 22.8, 24.7, 25.7 | 30.8, 29.0, 29.7 | 0.83 |
| Seconds to the first commit | 8.9, 8.1, 7.8 | 7.1, 5.9, 8.4 | |
| Median commit gap at a pause, s | 0.28, 0.22, 0.30 | 0.30, 0.27, 0.36 | |
| Longest gap at a pause, s | 0.51, 0.42, 0.96 | 0.79, 0.43, 0.92 | |
| `realistic` on the weighted graph, 700 ticks: ms per tick | 81, 87, 76 | 97, 94, 98 | 0.84 |
| Its longest commit gap, s | 0.88, 0.98, 0.85 | 1.85, 1.97, 2.11 | |

The **main job** is 20,000 ticks of `endemic` with those pauses, three killed workers, a killed coordinator and a partition. In the
measured run a second coordinator was killed with the first, so the commit log had no quorum until they restarted. Each figure below is one run
of 7c7ed797, or of 590cb471 for 400 million people. That run was not compared with the reference engine.

| | |
|---|--:|
| Main job, including 27 s without a quorum | 491 s |
| Its time per tick; signals per second | 23.7 ms; 4.0 billion |
| Its commit gap at a pause: median; longest with a quorum | 0.25 s; 1.68 s |
| Its ticks compared with the reference engine, all with equal digests | 0 to 13,989, and 20,000 |
| `examples/covid.toml` without faults, per tick: all; at the prevalence of `realistic` | 114 ms; 183 ms |
| [400 million people](lab-run.md) on 60 machines of 4 cores, 20,000 ticks with such faults | 970 s |
| Its commit gap at a pause: median; longest | 1.59 s; 3.96 s |

The checks and standbys that were added after commit 6347b605 cost 17% of the time and 32% of the CPU time on one machine with 32 cores,
which this run does not saturate. There, `tickgraph run` of `examples/endemic.toml` for 3,000 ticks takes a median of 19.0 s (19.0 to 19.5) with
commit 8b0b5f21, and 16.3 s (15.9 to 17.1) with 6347b605. Each ran four times, alternately, on a new local cluster with default settings and a
`regional` graph of 2 million people in 32 shards. The CPU time includes the cluster's start. Their `ticks.csv` are equal.
