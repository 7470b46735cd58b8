# Release 0.1.0 with heavy state and hubs

## Method

32 virtual machines of 2 cores and 8 GiB unless stated otherwise, and up to 4 coordinators. The machines share their
hosts, their processors differ by up to a factor of 2, and their network traffic passes through tunnels that use their
cores.

| Workload | Scenario | Graph |
|---|---|---|
| (a) 256 shards of 100 MB | `examples/heavy.toml` | 50,000,000 people |
| (b) 16 shards of 3 GB; one primary or standby per machine | The same, with `history_words = 1919` | 3,125,000 people |
| Hub, on the about 9 machines that the run selects | `examples/hub.toml` | 6,000,000 people, one with 5 million edges |

`benchmarks/driver/tick_times.py` records tick times and commits as a client. `disk_traffic.py` samples the files on each
machine four times a second. The noise of these machines drifts, so an instrumented build switched checkpoint traffic off
and on every few seconds within a run. For repairs on (a), it also switched the transfer of graph files and old log
records. With nothing switched, this method gave p99 ratios of 0.93 to 1.24 for single runs.

The committed ticks of (a) and of the fault run of (b), faults included, have the digests of a fault-free run in a single
process. The first 1,538 ticks of (a) and 1,100 of (b) were also compared with the reference engine at full size.

## Tick time during checkpoints

| Case | Median without, with | p99 without, with | p99 ratio (90% bootstrap interval) |
|---|--:|--:|--:|
| (a), first run | 52, 60 ms | 263, 286 ms | 1.09 (0.72-1.34) |
| (a), second run | 40, 48 ms | 159, 150 ms | 0.95 (0.77-1.19) |
| (a), the first 45 s after a restart of the cluster | 50, 64 ms | 343, 370 ms | 1.08 (0.49-2.88) |
| (a), repairs after three deaths 30 s apart, first run | 43, 61 ms | 146, 144 ms | 0.99 (0.84-1.23) |
| The same, second run | 46, 60 ms | 118, 140 ms | 1.19 (0.89-1.68) |
| The same, third run | 45, 59 ms | 122, 155 ms | 1.27 (1.06-2.39) |
| (b) | 16, 17 ms | 54, 57 ms | 1.05 (0.97-1.15) |
| (b), the first 155 s after a restart of the cluster | 16, 18 ms | 62, 69 ms | 1.12 (1.00-1.22) |
| (b), while a dead machine's replicas are repaired | 14, 15 ms | 44, 51 ms | 1.15 (0.80-1.41) |

The goal is a ratio of at most 1.2. The three repair runs of (a) together give 1.12 (1.01-1.39), and the third alone
misses it. For contrast, when all shards of (a) checkpoint at one tick without a budget, the median tick of the next 10 s
takes 366 ms, six times as long as before.

| Traffic of the busiest machine in its busiest second | MB/s |
|---|--:|
| (a), without faults | 57.7 |
| (a), with repairs, graph files included | 60.8 |
| (b) on 16 machines, over 79 minutes | 60.5 |
| (b), with repairs and a restart | 59.7 |
| 8 machines of 4 workers; three runs of 16 shards of 100 MB, with snapshots | 61.1 |
| For contrast: (a), all shards at one tick, without a budget | 783 |

## Log size

(b) ran for 246,232 ticks on 16 machines with default settings and 24 GB of free disk. Each machine held one primary and
two to four replicas in all, without standbys.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | 60-70 | 70-79 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Largest log of any machine, GB | 2.37 | 4.34 | 4.30 | 3.62 | 3.47 | 3.91 | 3.32 | 3.11 |
| Median of the machines' peaks, GB | 1.79 | 3.41 | 4.04 | 2.84 | 2.93 | 2.92 | 2.83 | 2.81 |

Each machine wrote 7.6 to 15 GB of log and truncated it 4 to 14 times. At every tick, the signal counts and the low 32
bits of the digest equal those of an independent implementation of the model. For the first 48,719 ticks, the whole
digest equals that of a run in a single process.

The logs of (a) peak at 3.5 GB per machine and then fall to about 2 GB.

## Commit gaps

| Fault | (a) | (b) |
|---|--:|--:|
| Worker paused for 30 s, with a standby | 0.46 s | 0.15, 0.21, 0.30 s |
| Worker killed, with a standby | 0.17, 0.39, 0.40, 1.57 s | 0.23 s |
| Worker paused for 30 s, without a standby | 4.7 s | At least the pause |
| Worker killed and restarted after 20 s, without a standby | | 92 s |
| Whole cluster restarted with empty page caches | 95 s | 140 s |

A further death during a repair costs more if it takes a shard's second replica, or its primary before a new standby has
caught up. With deaths 30 s apart on (a), the first cost at most 0.85 s in four runs. Four of the eight later ones cost
0.8 to 1.9 s, and the other four 6.9 to 12.8 s.

## Hubs

In `examples/hub.toml` all vertices send in every tenth tick, so fan-in and fan-out coincide among 22 million signals. The
other ticks are empty. The table gives the range of the runs' medians.

| Case | Send tick | Delivery tick | Longest delivery |
|---|--:|--:|--:|
| With a combiner, 5 runs | 60-115 ms | 55-99 ms | 391 ms |
| The same graph without the hub, 3 runs | 90-144 ms | 108-134 ms | 227 ms |
| Without a combiner, 5 runs | 56-143 ms | 519-676 ms | 2,550 ms |
| The same graph without the hub, 3 runs | 60-80 ms | 222-283 ms | 377 ms |
| Only the hub sends, with and without a combiner | 3-4 ms | 35-41 ms | 173 ms |

Without a combiner, 7 of 165 deliveries took over 1 s, and one further run, with faults, had a median of 1.15 s. No worker
process exceeded 1.3 GB over twelve runs.

### Faults

In three runs of 1,660 ticks, an instrumented worker killed itself, or paused itself for 6 s, while it executed or
replayed a chosen tick. A stack trace taken at each signal shows the thread inside that tick. Checkpoints were taken every
40 ticks, so that takeovers had sends and deliveries to replay. Each cell counts kills, then pauses.

| Combiner | Worker of | Send | Delivery | Replayed send | Replayed delivery |
|---|---|--:|--:|--:|--:|
| Without | The hub | 10, 10 | 10, 10 | 7, 10 | 9, 8 |
| Without | A sender | 10, 10 | 10, 10 | 10, 10 | 10, 10 |
| With | The hub | 5, 5 | 5, 5 | 5, 5 | 4, 5 |
| With | A sender | 5, 5 | 5, 5 | 5, 5 | 5, 5 |

Through these 233 faults, every tick's digest, counters, and counts of sent and applied signals equalled the reference
engine's.

The journal has the alternatives that were measured for [heavy state](heavy-state.md) and for
[repairs](repair-throttle.md).
