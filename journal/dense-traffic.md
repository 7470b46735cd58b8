# Dense traffic

## Problem

`dense` on 50 million people logs 0.96 GB per tick, three times. On a local cluster it had exceeded its timeouts twice at
50 million and in two of six runs at 5 million. The one large run that finished had 232 takeovers without a fault.
The release's figures are in measurements-0.1.0-one-machine.md; those here come from 16 cores of a shared, busy machine.

## Diagnosis

Ten runs at 5 million finished, in 17 to 37 s each; another hit a 60 s timeout that included generating the graph. With
about 15 s of set-up, such times explain timeouts of 35 to 40 s.
Eight runs ran under a watchdog that would have saved status, events and thread dumps after 5 s without a commit; it
never fired. Their commit gaps and disk use, and a reading of the code, showed six defects.

| Defect | Evidence | Fix |
|---|---|---|
| Logs grew at the disk's speed, while the checkpoints that truncate them are paced at 64 MiB/s | 10 GB on disk for a run admitted with about 4.5. With `--worker-disk 700M` the logs filled the quotas in 18 s and the run paused; in simulation it never resumed, since a checkpoint needs space too | `LogThrottle` |
| A fetch repeated every batch, also those in transit, and further fetches were then ignored for 1 s | Gaps of 1.1 to 1.3 s in five of eight runs, all of which had migrations | Numbered frames; a fetch names its missing sources and the last frame received |
| The answer to a fetch queued behind batches, and 500 ms without one counts as a partition | Takeovers in a simulation of congested links | Batches have a priority below control messages |
| A failure timeout of 200 ms, with ticks of seconds and GC pauses of up to 950 ms | "is silent", then "answers" 10 to 160 ms later | The timeout covers the transfer of one tick's batches, and starts to decay only after tick 1 |
| A log backlog of 2 s marked a disk as slow | 96 migrations in nine ticks; the cause is inferred | The limit is at least five failure timeouts |
| The balancer moved shards although the log limited the run, and the copies used the checkpoint budget | 126 migrations in 20 ticks | No balancing while releases wait for the log |

`OverloadTest` and `PlanningTest` cover the first five. The tests of the first three were seen to fail with their fixes
disabled, the disk test under the first throttling rule.

### Throttling

| Rule | 50 million people, about 46 GB free for logs |
|---|---|
| Stop releases when a worker's log exceeds a quarter of the free space | Full speed, then no commit for over 25 s: a segment is shared by all replicas, so nothing is freed until a whole round of checkpoints ends |
| Let logs use up their headroom (free space minus twice the log) in 60 s | Ticks lengthen steadily from 2 to 11 s over 20 ticks, with the 126 migrations |
| In 30 s, with a headroom of free space minus the log | Chosen; at this size it has run for nine ticks only |

A checkpoint of such a shard holds its last outbox, so one round is about 1.5 GB per worker, or 25 s of budget. Full speed
therefore needs disk for 30 s of logs or more, or a larger budget.

## Roofline

| Term | Basis | Seconds per tick |
|---|---|--:|
| Kernel, `pull` | | 0.16 to 0.26 |
| Disk | 2.9 GB at the 1.9 GB/s of four `dd` processes with direct I/O | 1.5 |
| Event loops | 4.4 CPU-s on 4 threads, loopback TCP included | 1.1 |
| Executors | 8.7 CPU-s on 16 cores | 0.5 |

## Copies

A cut byte was allocated in an outbox, a frame, a decoded frame, an inbox, a record and two followers' records, and
followers copied long messages once more. Now frames refer to outboxes (`ByteRanges`), local batches need no frame, the
inbox is a range of the record, and a message is decoded straight from the socket buffers. That leaves the outbox, the
decoded frame and three records. At 5 million people the event loops then took 448 CPU-ms per tick, against 443 to 540
before: a smaller gain than expected. Pooled native buffers were not built: zeroing and filling the decoded arrays is 16% of
the event loop's time, against 41% in the kernel, and the disk is the limit.

## Direct I/O

It had been reverted because it gained nothing at 5 million people. Alternating runs of nine ticks on one cluster, at 50
million:

| | Seconds per tick | Log threads, CPU-s per tick |
|---|---|---|
| Direct, for records of 1 MiB or more | 3.4 (cold JVMs, the 96 migrations), 1.8 | 0.7 in the second run |
| Page cache | 2.1, 3.6 | 4.1, 5.2 |

Two runs each do not settle the tick time; the CPU time decided. The cost is that replaying such a record reads the disk.

## What did not help

Transparent huge pages with 1 MiB regions and a heap that never shrinks halved the total GC time at 5 million people, but
the tick took 208 ms against 176 (one run each).

## Heap

Superseded by [signal-memory.md](signal-memory.md), except for the signals of a single shard.

A worker holds three ticks of outboxes, two of records and a backlog of its followers' records. Admission did not count
them, and one dense run could end every worker, and so stop every other run.

| Heap over bytes per tick and worker | Outcome without a limit |
|--:|---|
| 27 | Completes |
| About 28, 21 and 14 (3, 4 and 6 million people, half the edges cut, four heaps of 2 GiB, 12 ticks) | Completes |
| 11 | `OutOfMemoryError` |
| 10.5 (8 million people) | `OutOfMemoryError` on the workers after tick 3 |

| Option | Outcome |
|---|---|
| Reserve the worst case at admission | Refuses models that declare a payload but seldom send it. Not built |
| The worker drops an executor when its heap is nearly full | The coordinator would retry each worker in turn, and the run would alternate between running and paused. Not built |
| Placement counts 12 times each shard's last inbox or outbox | Chosen. The last case now pauses at tick 0, names 12 shards and 1,834 MiB, and no worker exits |

The factor rests on these single runs; a slower disk lengthens the backlog. Each run is limited separately, since two
runs that counted each other's traffic would both pause.

## Large ticks on small disks

Three dense runs with 195 MB of log per tick, on three disks of 1,500 MB, did not complete within three minutes in 4 of 5 trials after ticks had
become faster. 0.2.0 completed in all 3. A run's directory reached 1,030 MB, and the run paused for lack of disk.

A worker reported unlimited headroom unless an overdue shard was its own or was being downloaded. In one trace, `ReleaseGate` released two ticks at
once while 12 shards still awaited their checkpoints, so the old segments remained. The gate also learns the headroom only once a second.

Two changes were made together, and not measured alone: every overdue replica limits the headroom, and the gate releases only one tick per
measurement of the free space if further ones, with their spill files, might not fit. A run's directory then peaks at 600 MB, as with 0.2.0. The
three runs took 105 s, against about 130 s for 0.2.0 (once each, on five cores of a loaded machine).
