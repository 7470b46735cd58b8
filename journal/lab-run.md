# 400 million people for 20,000 ticks

With the default settings, the run takes 10.8 minutes against a goal of 8; see [the last section](#with-the-event-method-and-two-executions).

For the first run, the goals were 14 minutes on 256 cores under faults, and a median commit gap of 0.6 s at a pause. **Both were missed:** 16.2 minutes
and 1.59 s, with `per_tick` and one execution.

## Method

Commit 590cb47 with tracing on, on 60 worker machines and 4 coordinators of 4 cores each. The virtual machines differ almost threefold in
speed, and their network uses their own cores. `endemic` with seed 52817 on `regional` with seed 70311 and 256 shards, through
`benchmarks/driver/main_job.py`. **Each figure is from one run.** Generating and replicating the graph took 103 s.

| | |
|---|--:|
| Submission to completion; to the first commit | 970 s; 8.7 s |
| ms per tick; 0.1.0 took 84.5 on [other machines](measurements-0.1.0-clusters.md) | 47.5 |
| Signals per second | 15.9 billion |
| Memory and disk of five sampled workers, near tick 3,000 | 4.2 to 4.7 GB; 3.0 to 3.4 GB |

| Fault | Commit gap, s |
|---|---|
| A pause of 30 s every 300 ticks; 63 of them were evaluated | Median 1.59, longest 3.96 |
| Three killed workers, one back with an empty disk | Median 2.27, longest 2.37 |
| One power loss; one partition of 30 s | 2.70; 2.36 |
| The run's coordinator killed as a worker pauses | 2.45 |

The standard load has power losses where this one had the three kills.

## Digests

Ticks 0 to 400 equal those of release 0.2.0, which has the previous engine, on 46 machines. Tick 300 has `6ca525827442c121`, tick 400
`acb5b5a0d51827d9` and tick 20,000 `5562c9825a51ee2c`.

**They were not compared with the reference engine**, which maps the whole graph of 58 GB; no available machine had that much to spare.
A graph of 32 shards of the same size, 50 million people, equals the reference in ticks 0 to 300. On 8 machines of 4 cores it took
23.5 ms per tick, and its two pauses 0.34 and 0.78 s.

## Where the time goes

From the trace of ticks 1 to 7,508:

| Ticks | Count | Mean, ms | Total, s |
|---|--:|--:|--:|
| Undisturbed | 7,094 | 39.0 | 277 |
| At a fault | 26 | 1,719 | 45 |
| At or after another change of placement | 387 | 83 | 32 |

**A tick waits for one shard on one core.** The median undisturbed tick takes 34.8 ms, and the median of each tick's longest
shard is 35.4 ms of early and late work. The mean shard takes 13.5 ms. The median worker reports after 12.5 ms and the last but one after 27,
so the sampled workers were about 60% idle. Shards have 0.52 to 1.60 times the mean work, and machines take 0.74 to 2.02 times the
median time for it. One machine, at 1.49, was last in 14% of the ticks and still kept 2.8 shards. The likely reason is that the
balancer values one move at a time: removing one of three equal shards from four cores gains nothing.

**A pause waits for a replay.** The failure is declared 0.16 s after the last tick. The longest replay of a takeover then has a median of
82 ticks, and up to 165. A typical shard has 24 MB of state, so a checkpoint is due after about 1.2 s of execution.

[The coordinator](coordinator-cost.md) is no limit here.

## Options

None was measured.

| Option | Estimate |
|---|---|
| Hot standbys for shards of this size while cores are idle | A gap of about 0.3 s, which saves 90 s. It doubles the executors' CPU time and memory |
| Checkpoints four times as often | A gap of about 0.6 s, which saves 70 s, less the cost of four times their traffic |
| Moves that empty a slow machine together | At most 8 ms per tick, the distance between the last two workers |
| 512 or more shards, so that a slow core holds less of a tick | A different graph, with four times the pairs of shards |

The 14 minutes need 130 s less, so they need a shorter gap and a shorter tick.

## Weak scaling

The goals are for 8, 64 and 256 machines of 2 cores, and **those were not run**. Machines of 4 cores, without faults, 256 shards:

| People | Machines | Of which `WorkerSelector` takes | ms per tick |
|--:|--:|--:|--:|
| 12.5 million | 8 | 8 | 20.1 and 12.1, in two runs |
| 92 million | 59 | 44, by its formula | 21.0 |

`WorkerSelector` gives 100 million people 46 machines and 400 million 92, however many there are.

## Wrong guesses

- That the coordinator's releases and reports would limit 60 workers.
- That 8 machines with the same shards predict 60. Their undisturbed ticks took 24 ms against 39, since the slowest of 256 shards is far
  slower than the slowest of 32. Their two pauses suggested that the gap met its goal.

## Question for real machines

With the event method and two executions, does the run take under 8 minutes with the standard faults, and do its first 500 ticks equal the reference engine's? Three
copies of its graph need 174 GB, and eight machines [did not predict 60](#wrong-guesses), so it takes the 60 machines of the target.

## With the event method and two executions

The build and method of [the main job](where-the-time-goes.md#with-the-default-settings), with scenario seed 270110 and graph seed 51127, on 60 workers and 4 coordinators of 4 cores. One run. Generating and replicating
the graph took 146 s. **The goal of 8 minutes is missed:** 647 s, or 31.7 ms per tick, with `verified_tick` 20,000. That is 51 million person-ticks per second and worker core.

| Fault | Count | Commit gap, s: median, longest |
|---|--:|---|
| Pause | 66 | 1.27, 9.75 |
| Power loss; the second machine had just lost its primaries | 3 | 1.09, 6.77 |
| Partition | 1 | 1.43 |
| The run's coordinator killed as a worker pauses | 1 | 8.01 |

| Tick | 0 | 100 | 300 | 500 | 20,000 |
|---|---|---|---|---|---|
| Digest | `e4121e1cf75e0248` | `816636c87a05b48e` | `d121cd871d0480f6` | `c6dc237edf919052` | `164d37778acbad8b` |

The header and the first 501 rows of `ticks.csv` have the SHA-256 `c58c5b437f4e9a920776e7727e3776e097e4d11dbe65f041cf938feea622b802`.

From every fourth tick of the trace: half of the workers have reported after 8.7 ms, 90% after 16.8 and the last after 31.4. About 49 workers have primaries, whose executors take 1,760 core-ms per tick.
The machines spend 28% in compute threads and 31% in replays, and are 20% idle.

**The tail is half of a tick, and here it is CPU time.** In 48% of the ticks the last worker's shards waited for a core. A shard takes 7 ms, so a worker with six on four cores needs two
rounds; the trace cannot tell that from a lagging standby that precedes them. In 29% its release or report was late.

**The long gaps follow two faults in one shard.** In each of the ten above 4 s, some shard's only standby had become a member in the last 30 s. A graph file has 230 MB, and a pause comes every 10 s,
so the replacement for one pause is not ready at the next.
