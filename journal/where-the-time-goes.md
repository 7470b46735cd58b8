# Where the main job's time goes

## Question for real machines

One host has no network and one speed. On 32 machines of 2 cores, with release 0.3.0 and its defaults under the standard faults: when have half,
90% and all of the workers finished a tick, what do the machines do until then, and why is the last one last? The smallest cluster that
answers it is the standard one, since the number of machines causes the tail.

After 0.3.0:

1. Where do the 10 to 14 s until the first commit go? Page faults of a new virtual machine, the network and 2 cores for compilers and loads differ from
   a development machine, and the coordinator's share grows with shards and workers. So it takes the standard cluster, for a few minutes.
2. With the event kernel and few primary machines, what bounds a tick and a pause? That needs the standard cluster, for its choice of quiet hosts.
3. What is the ratio to 0.3.0 on the standard cluster, under the standard faults?
4. Why does the product's barrier take twice the C program's? Do replays in idle time delay the network, and do reserves or 16 primary machines shorten a tick under pauses? The delays
   are the maximum over 28 virtual machines, which one host cannot show. One run on the standard cluster switches these options in turn. [None gained](late-machines.md#what-gained-nothing).
5. With the default settings and without late machines at the start, what do the whole main job and its ratio to 0.3.0 come to, and what do 8 workers per machine and an archive cost?
   Those figures are defined on the standard cluster.

## With the default settings

Commit eb229cbc with [the rule for late machines](late-machines.md). 50 million people, 256 shards, 20,000 ticks, scenario seed 270110 and graph seed 51127, on new processes on 32 workers and 4
coordinators of 2 cores (AMD EPYC). Prevalence was 5.6%, `verified_tick` 20,000 and the last digest `eed2bf1801c28ab7`. One run, with the trace on.
The rows of ticks 0 to 9,900 equal the reference engine's, which took two hours for them on the spare time of a shared machine; **the later ones were not compared**. The whole `ticks.csv` has the
SHA-256 `2f05e5f7004fabf5aadc3b6b24ad3e8e35fe187d561d2236866a6be78bf5449f`, so a reference run with these seeds can complete the check.

**The faults.** 42 pauses; the limit of four at a time skipped 24. The coordinator was killed at tick 7,500. The three power losses and the partition came 6 to 12 s after their
ticks, and hit 4 to 18 primaries each. A machine without power was also cut off, so it was silent.

| | Seconds | ms per tick |
|---|--:|--:|
| **Measured**, from submission to completion | **349** | 17.5 |
| Of that: until the first commit; then until tick 100 | 6; 7 | |
| Of that: until 90% of the workers had reported | 231 | 11.6 |
| Of that: the tail, from 90% to the last | 101 | 5.1 |
| **Limit** on these 32 machines | **210 to 310** | 10.5 to 15.5 |

The limit is counted as [for 0.3.0](#release-030). The C program took 15.0, 13.9 and 18.0 ms per barrier just before, and 11.5, 9.3 and 10.4 ms twelve minutes after. The job takes 1.1 to 1.7 times the limit.

| Mean ms after the release | Half of the workers | 90% | The last |
|---|--:|--:|--:|
| Release has arrived | 2.3 | 3.4 | 5.8 |
| Inbox is complete | 2.8 | 6.0 | 8.4 |
| Shards are executed | 4.9 | 8.7 | 12.5 |
| Report has arrived | 7.4 | 11.6 | 16.6 |

| ms | Mean | Median | 99th percentile | Longest |
|---|--:|--:|--:|--:|
| Tick, from release to last report | 16.7 | 13.9 | 58.6 | 531 |
| Gap between commits, at a client | 90 | 77 | 281 | 1,532 |
| The gap at a pause | | 290 | | 1,532 |

The primaries' executors took 195 ms per tick, on 21 to 26 workers. The run made 510 shard takeovers and 379 migrations.

| A worker's primaries, until 90% have reported | Mean ms | Percent |
|---|--:|--:|
| Release and report in transit | 5.8 | 50 |
| Waiting for batches | 0.9 | 7 |
| Executing shards, or waiting for a core | 1.3 | 11 |
| Waiting for other workers; early work and followers run meanwhile | 3.7 | 32 |

| Percent of a worker machine, whole run | Mean | Lowest | Highest |
|---|--:|--:|--:|
| Compute threads: mostly primaries | 17.1 | 8.1 | 32.2 |
| Replay threads: standbys and reserves | 22.3 | 11.8 | 33.5 |
| Sending and receiving: event loop | 6.7 | 4.6 | 8.5 |
| Captures and other background threads | 2.0 | 1.3 | 4.0 |
| JIT compiler | 3.0 | 1.8 | 6.6 |
| The rest: other threads, the machines' network tunnel and interrupts | 11 | | |
| Stolen by the host | 4.8 | 0.3 | 21.7 |
| Idle | 32.6 | 12.1 | 53.8 |
| Disk busy, beside all that (7.2 MB/s written; 6.0 MB/s sent) | 4.3 | 2.6 | 9.5 |

| Why the last worker was last | Percent of ticks | Tail, s |
|---|--:|--:|
| **Its release or report was late** | **53** | **55** |
| Its shards waited for a core | 19 | 21 |
| It waited for batches | 19 | 15 |
| More work | 5 | 5 |
| A slower machine: equal work took longer | 3 | 4 |
| A fault or a migration changed a primary | 1 | 2 |

[The alternated runs](../docs/performance.md#results) followed on the same machines. Their hosts stole up to 33% of one worker's time from 0.3.0, and up to 15% from this build. Being faster, it met
4 or 5 pauses where 0.3.0 met 6.

| | Target | Measured |
|---|--:|--:|
| As a part of 0.3.0's time | 0.30 | **0.52 per tick, 0.54 in all; missed** |
| `per_tick`, one run | 0.75 | 0.83 per tick, 0.80 in all; missed |
| 8 workers per machine against one, one run with 6 pauses | 1.15 | 1.17; missed |
| `floor` from tick 1,000, against the C program on its 16 machines | 1.3 | 1.0: 9.7 ms against 9.5 to 10.8 |
| Commit gap at a pause: median, longest | 0.3 s, 1 s | 0.29 s; 1.53 s, missed at 2 of 42 |
| At a power loss; at the coordinator's kill | 0.6 s; 1.5 s | 0.28 s; 0.79 s |
| First commit | 4 s | 5.1 to 6.4 s; missed |

An archive on one MinIO machine received the graph in the first 50 s of a run of 9,000 ticks, and then about 0.25 GB a minute. Ticks 1,000 to 3,000 took 17.8 ms, against 16.8 in the main job,
and the whole run 16.6. The submission took 6 s instead of 2.4. That is one run without an alternation, so a cost below 10% would not show.

**What stands in the way.** 0.3.0 took 37 ms per tick here, so the target is 11 ms, which is the C program's barrier without any work. Transit and batches take 6.7 of the 11.6 ms until 90%, and
cause 69 of the tail's 101 s. A third of the CPU time is idle, and [neither replays nor reserves lengthen a tick](late-machines.md#what-gained-nothing). Only fewer machines in the barrier would help. On 16, the median tick is up to
3 ms shorter, but each pause then costs more than that gains, because one follower restores a whole group.

The failover without a fault that is mentioned below did not recur in these runs.

## With the event method, before it was the default

Commit 059eba5f with `transmission_method = "event"`, and otherwise default settings. 50 million people, 256 shards, 20,000 ticks, new processes
and an unused run seed, on 32 workers and 4 coordinators of 2 cores (AMD EPYC). Prevalence was 5.6%. `verified_tick` was 20,000. The digests of ticks 0 to 1,700 equal the
reference engine's, which computes 1.3 ticks per second on 8 cores; **the later ones were not compared with it**. One run, with the trace on.

**The faults.** The driver applied 51 pauses, each to a worker with primaries; the limit of four at a time skipped 15. It killed the run's coordinator at tick 7,500. It only announces
power losses and the partition, and each was applied 6 to 8 s later: the power losses near ticks 5,400, 10,300 (with an empty disk) and 15,400, and the partition near 12,800.
The events show that each hit primaries. A power loss discarded the unsynced writes and closed no connection, but the machine's kernel answered again at once, so peers got resets
where a dead machine would be silent. A restarted machine's driver does not know the current pauses, so the limit is approximate afterwards.

| | Seconds | ms per tick |
|---|--:|--:|
| **Measured**, from submission to completion | **443** | 22.2 |
| Of that: until the first commit | 7 | |
| Of that: until 90% of the workers had reported | 285 | 14.3 |
| Of that: the tail, from 90% to the last | 138 | 6.9 |
| **Limit** on these 32 machines | **215 to 270** | 10.7 to 13.5 |

The limit is counted as [for 0.3.0](#release-030). The C program took 11.0, 9.5 and 11.9 ms per barrier just before, with a fifth of the traffic of `per_tick`, and the kernel's roofline adds 1.2 to 1.6 ms.
With 100 core-ms of computation it took 12.4, 14.8 and 12.5. The job takes 1.6 to 2.1 times the limit.

| Mean ms after the release | Half of the workers | 90% | The last |
|---|--:|--:|--:|
| Release has arrived | 2.0 | 3.5 | 6.3 |
| Inbox is complete | 2.4 | 7.0 | 9.9 |
| Shards are executed | 5.9 | 11.5 | 17.2 |
| Report has arrived | 8.1 | 14.3 | 21.1 |

| ms | Mean | Median | 99th percentile | Longest |
|---|--:|--:|--:|--:|
| Tick, from release to last report | 21.2 | 18.9 | 61.7 | 418 |
| Gap between commits, at a client | 97 | 77 | 302 | 4,006 |
| The gap at a pause | | 300 | | 4,006 |

Ticks went on during the longest gap, while followers replayed; the one furthest behind had just returned from a power loss. The gaps at the power losses had a median of 0.34 s and a maximum of 1.03 s.
That at the partition was 0.43 s, and at the coordinator's kill 1.19 s. The run made 539 shard takeovers and 317 migrations. 25 to 28 workers had primaries.

| A worker's primaries, until 90% have reported | Mean ms | Percent |
|---|--:|--:|
| Release and report in transit | 6.2 | 43 |
| Waiting for batches | 1.1 | 7 |
| Executing shards, or waiting for a core | 1.8 | 12 |
| Waiting for other workers; early work and followers run meanwhile | 5.4 | 37 |

| Percent of a worker machine, whole run | Mean | Lowest | Highest |
|---|--:|--:|--:|
| Compute threads: mostly primaries | 20.1 | 12.1 | 31.4 |
| Replay threads: standbys and reserves | 28.4 | 19.8 | 39.0 |
| Sending and receiving: event loop | 6.7 | 5.1 | 8.4 |
| Captures and other background threads | 3.7 | 2.5 | 5.1 |
| JIT compiler | 3.2 | 2.3 | 6.7 |
| The rest: other threads, the machines' network tunnel and interrupts | 13 | | |
| Stolen by the host | 3.9 | 2.2 | 7.3 |
| Idle | 21.0 | 1.7 | 39.3 |
| Disk busy, beside all that (7.9 MB/s written; 5.1 MB/s sent) | 4.1 | 2.6 | 6.5 |

| Why the last worker was last | Percent of ticks | Tail, s |
|---|--:|--:|
| **Its release or report was late** | **47** | **61** |
| Its shards waited for a core | 24 | 36 |
| It waited for batches | 19 | 20 |
| More work | 5 | 10 |
| A slower machine: equal work took longer | 5 | 9 |
| A fault or a migration changed a primary | 1 | 1 |

### Against the targets

The alternated runs, of 68, 96 and 77 s against 128, 132 and 126 s, used a second standard cluster, whose workers lost 1 to 8% of their CPU time. The C program took 9.9 to 14.4 ms there, ten minutes before.
A run of 2,101 ticks spends a larger share on its start and on uncompiled code than the main job, so its time per tick is the better estimate of that job's ratio. No whole job of 0.3.0 ran beside these.
The three event runs took 0.51, 0.75 and 0.58 of 0.3.0's time per tick, and their median gaps at a pause were 0.36, 0.62 and 2.06 s.
In the second, the coordinator's host stole much of its time, and the run left it only at tick 1,021. The third had a failover at its first pause, although no coordinator was stopped; its cause is unknown.

| | Target | Measured |
|---|--:|--:|
| Event method, as a part of 0.3.0's time | 0.30 | **0.61 per tick, 0.62 in all; missed** |
| `per_tick` | 0.75 | 0.84 per tick, 0.83 in all; missed |
| Commit gap at a pause: median, longest | 0.3 s, 1 s | 0.30 s, 4.0 s |
| At a power loss; at the coordinator's kill | 0.6 s; 1.5 s | 0.34 s, but 1.03 s at most; 1.19 s |
| [First commit](first-commit.md) | 4 s | 6.2 to 8.6 s; missed |
| `realistic` with the event method, per tick | 0.25 | 0.61; missed |
| `floor`, against the C program | 1.3 | Not measured on this commit. On bf89bf24 and noisier hosts, 30 ms with pauses and 17 between them, against 18 to 21 on all 32 machines |

The whole job with `per_tick` took 733 s at commit 7b325ba1, under the same faults with 66 pauses. Its final digest equals that of 0.3.0. Its executors took 688 ms per tick, and its machines were 15% idle.

### What stands in the way

1. **Transit is half of the job.** Releases, reports and batches take 7.3 of the 14.3 ms until 90%, and cause 81 of the tail's 138 s. That is the barrier of 27 virtual machines.
2. **Fewer machines would shorten it, but the primaries' executors take 327 ms per tick**, where the estimate was 125 to 160. On 16 machines that alone is 10 ms, and an
   [early attempt](primary-machines.md), which was also badly balanced, took 41 ms per tick against 31.
3. The first 1,000 ticks take 33 ms instead of 21, because C2 needs about 20 s of each worker. With the first commit that is 19 s. `realistic` reaches tick 100 after 26 of its 77 s.

## Release 0.3.0

50 million people, 256 shards, 20,000 ticks, new processes and unused seeds, on 32 workers and 4 coordinators of 2 cores each (AMD EPYC, family 25, AVX2
only). The faults were 66 pauses, a killed coordinator, three power losses (one with an empty disk) and a partition. The last four came at
fixed times, near ticks 3,500 to 10,000, and not every 5,000 ticks. Prevalence was 5.6%. The digests of ticks 0 to 1,000 were compared with the
reference engine's and are equal. One run, with [the trace](../docs/tracing.md) on; `benchmarks/driver/time_table.py` printed the tables.

| | Seconds | ms per tick |
|---|--:|--:|
| **Measured**, from submission to completion | **1,121** | 56.1 |
| Of that: until the first commit | 14 | |
| Of that: until 90% of the workers had reported | 559 | 28.1 |
| Of that: the tail, from 90% to the last | 521 | 26.2 |
| **Limit** on these 32 machines | **170 to 210** | 8.4 to 10.6 |

The limit is the sum of two terms. A C program without computation, JVM, TLS or disk took 7.2 to 9.0 ms per barrier on the same machines just before,
as the best of three rounds with a fifth of the job's traffic and with all of it (all six: 14.7, 8.1, 7.2 and 9.3, 9.7, 9.0). The roofline of an event kernel, 0.65 to 0.9 ns per
person, gives 1.2 to 1.6 ms for two executions on the 56 cores that are not paused. Fewer machines have a shorter barrier, so another
placement can go below it. 0.3.0 takes 5 to 7 times the limit.

Phases of a tick. Clocks differ between machines, so half of a worker's transit time is assumed to be the release's.

| Mean ms after the release | Half of the workers | 90% | The last |
|---|--:|--:|--:|
| Release has arrived | 2.1 | 3.7 | 6.4 |
| Inbox is complete | 3.0 | 8.5 | 11.9 |
| Shards are executed | 9.3 | 25.2 | 50.9 |
| Report has arrived | 11.7 | 28.1 | 54.2 |

| ms | Mean | Median | 99th percentile | Longest |
|---|--:|--:|--:|--:|
| Tick, from release to last report | 54.3 | 48.6 | 166 | 939 |
| Gap between commits, at a client | 117 | 77 | 352 | 6,255 |
| The gap at a pause | | 2,300 | | 6,255 |

The gaps at the power losses were 2.1, 4.9 and 2.6 s, at the partition 3.4 s, and at the coordinator's kill 2.3 s. The run made 629 shard takeovers and 1,680 migrations.

| A worker's primaries, until 90% have reported | Mean ms | Percent |
|---|--:|--:|
| Release and report in transit | 5.3 | 19 |
| Waiting for batches | 1.6 | 6 |
| Executing shards, or waiting for a core | 7.1 | 25 |
| Waiting for other workers; early work and standbys run meanwhile | 14.0 | 50 |
| Waiting for a disk | 0 | No tick does |

| Percent of a worker machine, whole run | Mean | Lowest | Highest |
|---|--:|--:|--:|
| Computing: threads of primaries and standbys | 33.8 | 22.6 | 43.9 |
| Threads of the log, which also check the graph copies | 8.0 | 5.9 | 11.3 |
| Sending and receiving: event loop | 5.6 | 4.4 | 6.5 |
| Captures and other background threads | 2.0 | 1.3 | 2.9 |
| JIT compiler | 1.7 | 1.1 | 3.4 |
| The rest: other threads, the machines' network tunnel and interrupts | 10 | | |
| Stolen by the host | 2.8 | 0.5 | 19.3 |
| Idle | 36.0 | 21.1 | 52.4 |
| Disk busy, beside all that (7.0 MB/s written; 6.7 MB/s sent) | 5.0 | 3.5 | 12.2 |

Each tick's tail is assigned to the part of the last worker's time that most exceeds the median worker's.

| Why the last worker was last | Percent of ticks | Tail, s |
|---|--:|--:|
| **Its shards waited for a core** | **82** | **464** |
| A slower machine: equal work took longer | 6 | 18 |
| Its release or report was late | 5 | 15 |
| A fault or a migration changed a primary | 2 | 12 |
| It waited for batches | 3 | 6 |
| More work | 2 | 6 |

### What follows

1. **Nearly half of the job is a tail, and the worker causes it itself.** The last worker's compute phase took 43.9 ms, of which its executors
   ran for 13.9 ms on two cores; the means of all workers are 8.9 and 7.7. 4.5% of all reports had a compute phase above 30 ms, which is 1.3 workers in
   each tick. No worker was last in more than 7% of the ticks, and the hosts stole little, so it is not a slow machine. The candidates are the tasks that share the two cores: the check of the
   graph copies, which reads 450 MB in one task at a higher priority, standbys' replays, which the queue puts first, and unfinished early work. This trace cannot tell them apart.
   The main cause turned out to be [checkpoints that waited for that check](graph-copy-check.md).
2. **The machines are busy next:** the primaries' executors take 778 ms per tick, 15.6 ns per person on these processors. That is the kernel's part.
3. Transit and batches take 7 ms, which is the probe's floor. Only fewer machines can shorten that.
