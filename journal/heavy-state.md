# Heavy state and hubs on real processes

All figures are single runs of `benchmarks/driver` on one overloaded machine, with two threads per worker and data
directories in memory. They show CPU contention, but no disk or network contention.

## Checkpoints and tick time

A tick counts as "with" if any worker wrote checkpoint bytes in its heartbeat interval. The budget is 67.1 MB/s.

| Workload | p99 with | p99 without | Ratio | Peak per worker |
|---|--:|--:|--:|--:|
| 8 shards of 100 MB, 4 workers | 28.9 ms | 28.9 ms (688 ticks) | 1.00 | 64.5 MB/s |
| The same with an unlimited budget | 36.4 ms | 22.2 ms | 1.64 | 290 MB/s |
| 2 shards of 3 GB, 3 workers of 10 GB | 26.8 ms | 30.8 ms | 0.87 | 63.4 MB/s |
| 2 shards of 3 GB, 3 workers of 5 GB | 20.8 ms | 15.4 ms | 1.35 | 64.2 MB/s |

The two 3 GB runs include faults and disagree, so they do not settle whether the ratio is below 1.2. Snapshots (the final
tick and `snapshot_ticks`) are blobs, and the budget does not pace them.

## Losing the worker of a 3 GB shard

| Response | Commit gap |
|---|--:|
| Hot standby, 30 s pause | 0.24 s, 0.30 s |
| No spare memory, so the run waits out a 30 s pause | 29.9 s |
| Kill, no standby, 57,000 ticks replayed just before the first checkpoint was due | 141 s |
| For comparison, kill with 100 MB shards: checkpoint and log | 1.4 s, 4.8 s |

The budget bounds the replay from below: three whole 3 GB replicas per machine take 141 s to refresh. That is why large
states get a hot standby wherever memory permits.

Two defects showed up. Both causes were inferred from the events and the code, and the 3 GB runs were not repeated.

- A kill cost 18 s despite spare memory: the chosen executor was 10,000 ticks behind. The planner ranked all executors
  equally, a migration's replaying successor included. It now prefers the most advanced one.
- A worker refused a shard for lack of memory for over 10 s after its other shard had migrated away. An open capture
  keeps a discarded executor's memory, and a paced write takes 47 s. Such a checkpoint is now cancelled.

Noise in measured speeds also started 9 migrations of 3 GB shards in 9 minutes; the balancer ignores state size.

## Hubs

4 workers, 64 shards, a hub of degree 5 million. In `examples/hub.toml` every vertex sends in every tenth tick, so fan-in
and fan-out coincide, and the other ticks are empty (under 1 ms). Medians of 15 or 16 ticks:

| Graph | Combined: send, delivery | Uncombined: send, delivery |
|---|--:|--:|
| 6M people, mean degree 2, no hub | 140 ms, 193 ms | 135 ms, 488 ms |
| The same with the hub | 145 ms, 192 ms | 184 ms, 719 ms |
| Only the hub's edges | 120 ms, 103 ms | 135 ms, 461 ms |

With three pauses and two kills of the workers of the hub and its senders, all 161 digests equalled the reference
engine's, combined and uncombined. Commit gaps were 0.9 to 3.4 s.
