# Shards of 3 GB without standbys

`heavy` (b) with 8 shards on 9 machines of 2 cores and 8 GiB, and one coordinator: the proportion of 256 shards on 288 machines. One shard has a
standby. Checkpoints are whole, and the build precedes automatic snapshots unless stated. Each figure is one run or one fault.

## Checkpoints

In 33 minutes and 191,000 ticks, every replica installed 2 to 5 checkpoints, 252 GB in all. The busiest second of any machine had 60.9 MB.

| Minutes | 0-1 | 1-2 | 2-4 | 4-8 | 8-12 | 12-16 | 16-20 | 20-24 | 24-28 | 28-32 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Mean checkpoint traffic per machine, MB/s | 2 | 4 | 6 | 9 | 16 | 26 | 18 | 17 | 16 | 10 |
| Median tick, ms | 9 | 7.6 | 7.3 | 8.1 | 8.7 | 9.2 | 8.5 | 10.8 | 10.9 | 10.9 |
| p99 tick, ms | 23 | 18.5 | 18.0 | 21.4 | 22.3 | 25.7 | 22.3 | 25.5 | 36.8 | 30.1 |

| Minutes | 0-8 | 8-16 | 16-24 | 24-32 |
|---|--:|--:|--:|--:|
| Largest data directory (four replicas), GiB | 7.3 | 20.8 | 20.4 | 17.6 |
| Largest log, GB | 3.0 | 5.0 | 4.2 | 3.7 |

`tick_times.py` gives a p99 of 26.1 ms with checkpoints and 22.9 ms without, a ratio of 1.14 against the goal of 1.2. **That does not show the
goal**: most of the 3,598 ticks without checkpoints are the run's first, on cold JVMs. Against minutes 2 to 4 the ratio is 1.45. The slowest
minutes are not those with the most traffic, so part of that is the machines' drift. A valid baseline needs the traffic switched off and on, as in
[measurements-0.1.0-heavy.md](measurements-0.1.0-heavy.md).

## Faults

| Fault | Ticks to replay | Seconds until ticks continue |
|---|--:|--:|
| Pause of 30 s, three times | | 30.02, 30.04, 30.02 |
| Kill, restart after 20 s, early in a run | Not recorded | 59 |
| The same after 33 minutes: 32 s until the checkpoint is restored, then 3.4 ms per tick | 38,180 | 161 |
| Restart of all processes, with one machine missing and automatic snapshots | Up to 54,025 | 187 |

A pause costs what waiting does. The digest of tick 56,000, after five faults and that restart, equals that of the run without faults.

**The goal of 30 s for a kill is missed, and this design cannot reach it at the default budget.** Where no shard has a standby, no holder has the
memory for an executor either. So the run waits for the killed worker, or copies 3 GB to a spare machine at 60 MB/s, which takes 50 s before any
replay. A replay of at most 10 s would need a checkpoint about every minute, but three copies per machine take 150 s of the whole budget.

| Option, none of them built | Obstacle |
|---|---|
| Exempt the copy that a run waits for from the budget | The budget is a documented limit, and the replay remains |
| Frequent checkpoints on the primary alone | Helps only if its machine returns. A download blocks the installation of the next checkpoint for minutes, so the primary would keep up to two old files, 6 GB |
| Restore from the network, without storing the file first | The replay remains |
| Shards of 400 MB, eight per machine | None in the engine: they would be replayed in parallel, in the spare memory of their holders. Not measured |

## A checkpoint during a replay exhausted the memory

After the fifth fault, the kernel killed the worker that was replaying a shard from tick 0, at 7.9 GB resident. Two others that had replayed peaked
at 6.4 and 7.8 GB; workers that only execute ticks peak at 4.0 to 5.2 GB. A long log makes a checkpoint due as soon as the replay starts (one had
tick 31). The replay then changes the state several times as fast as a run does, while the write is paced, so the capture preserves up to a whole
second copy of the state.

A heavy executor is now not captured until it has replayed the committed part of its log. With that change, the restart above
rebuilt all eight shards, two of them from before tick 1,000, and the workers peaked at 4.1 to 4.8 GB. No automated test covers it.

The undo logs are still not counted in a worker's memory budget. A model that rewrites all of a large state within one paced write needs memory
for a second copy of that shard.

## The full size

It was not run, because the small run does not show the goal. It needs 288 machines of 2 cores with 24 GB of free disk each for about 35 minutes:
340 core-hours. On every machine:

```sh
benchmarks/driver/main_job.py --role ROLE --host HOST --configs CONFIGS --data-directory DATA --output-directory OUTPUT \
    --launcher bin/tickgraph --repeats 1 --machines 288 --faults --scenario examples/heavy.toml \
    --graph-options "--people 50000000 --shards 256 --profile uniform" --set model.history_words=1919 --set ticks=190000 &
benchmarks/driver/disk_traffic.py DATA --interval-seconds 5 >disk.csv                          # on the workers
benchmarks/driver/tick_times.py 1 --cluster CONFIGS/1/cluster.json --samples samples.json      # on the client
```

A rehearsal of these commands with 8 shards and 2,000 ticks generated the graph, and was stopped after 85 s without a result.
The estimate assumes the tick time of 9 machines. Checkpoints are due by execution time and log size, so slower ticks raise it in proportion.

## On real machines

With memory for 1.25 times the state, what do a pause, a kill and a lost disk cost when shards of 3 GB have machines, disks and links of their own, and is the final digest right? One
host holds only a few such shards, and shares its disk between them.

Commit cdf70466, `heavy` with 12,499,968 people in 64 shards of 3 GB on the `uniform` graph, and 80 workers of 2 cores and 8 GiB. One run; [heavy-takeover.md](heavy-takeover.md) has the
mechanisms and the local figures. **It was cancelled at tick 19,610 of 20,000, after 26 minutes, and its digests were not checked:** `SignalAuditDigest` had not reached tick 9,500
after 20 minutes on 4 shared cores. The run's digest of that tick is `0fbaddfb38394e2e`.

| | Target | Measured |
|---|--:|--:|
| First commit | | 65 s |
| Tick: median; 99th percentile | | 50 ms; 207 ms |
| Commit gap at the two pauses | 15 s | 0.3 and 0.4 s |
| At the kill; at the lost disk | 20 s | **28.9 s, missed**; 18.0 s |
| Stops for verification, without a fault | | **148 s at tick 4,166, and 131 s at tick 17,939**; the longest gap was 86 s |
| `verified_tick` | Catches up | Only at those stops. It trailed by up to 12,300 ticks, and was 17,939 at the end |
| Takeovers without a fault | | 15, with gaps under 3 s outside those stops |
| Checkpoints | | 2.1 TB in all; 87 MB in a worker's busiest second, for a budget of 67 |

So the rotation of spare executors did not verify 64 shards in time, and rebuilding the primaries cost far more than all four faults. Only 3 ticks had no checkpoint
in progress, so the cost of checkpoints is not measured.
