# Admission, fair sharing and pre-emption

## Problem

The queue was first in, first out, and gave no reason. A run that could never fit blocked it. Disk was compared with the free space of the
moment, so three dense runs were admitted together, filled the disks, deadlocked, and paused a run that needed 5 MiB.

## Choices

Only the chosen options were built.

| Question | Options | Choice |
|---|---|---|
| Where reservations live | In the commit log; or derived from estimates, placements and heartbeats | Derived. Placements change at every takeover, and any coordinator can explain the queue by running the same planner |
| What pre-emption frees | Everything, after a snapshot; or only memory | Memory. A snapshot of heavy state takes minutes. Replicas go only if disk is short and the run is cheap to recompute |
| Starvation by backfilling | Run-time estimates; an age limit; or letting the overtaken run pre-empt | The last. Run times are unknown, and with an age limit a run that waits for a two-day job blocks everyone |
| Fair shares | Order only; or pre-emption too | Order only, because a run should stop only for a priority |
| Two runs that lack memory | Each run decides to yield; or the leader suspends one | The leader. It replaced the yielding in the run coordinator |

## The disk estimate

The old estimate had the log limit of 1 MiB per shard and nothing for traffic. Peak use per copy, with 1 million people on three local machines
(`benchmarks/driver/disk_use.py`, one run each, before the final snapshot):

| Run | Old estimate, MB | Peak, MB | Ratio |
|---|--:|--:|--:|
| `dense`, cut fraction 0.9, 6 ticks | 782 | 1,940 | 0.40 |
| `dense`, 60 ticks | 451 | 1,281 | 0.35 |
| `endemic`, 1,000 ticks | 446 | 319 | 1.40 |
| `endemic`, 20 ticks | 446 | 138 | 3.24 |

The new one adds two ticks of the highest possible traffic, and limits the log to what the run's ticks can write. No static estimate can know how
many vertices send, so a reservation follows the measured use after 64 ticks.

### Within a factor of two

That second estimate was 0.15 to 3.3 of the peak. Sizes by file type showed that the log was the error in both directions (three machines, one run each,
on four busy cores):

| Run | People, shards, cut fraction | Log per tick, MB | Log at the peak, MB | Second estimate | Third |
|---|---|--:|--:|--:|--:|
| `endemic`, 20 ticks | 1M, 256, 0.08 | 0.2 | 4 | 2.34 | 1.22 |
| `endemic`, 1,000 ticks | The same | 0.26 | 110 | 1.73 | 1.02 |
| `wavefront`, 2,000 ticks | The same | | 32 | 2.37 | 1.17 |
| `heavy`, 31 words, 100 ticks | 1M, 16, 0.08 | 0.07 | 8 | 3.26 | 1.31 |
| `dense`, `stride = 1000`, 200 ticks | 0.3M, 64, 0.9 | 0.08 | 16 | 2.38 | 1.04 |
| `dense`, 40 ticks | The same | 53 | 2,109 | 0.15 | 1.03 |
| `dense`, 60 ticks | 1M, 256, 0.08 | 19 | 1,164 | 0.37 | 1.16 |
| `dense`, 150 ticks | 0.2M, 16, 0.4 | About 14 | 331 | 0.28 | 1.09 |
| `dense`, 150 ticks | 0.2M, 96, 0.4 | About 18 | 754 | 0.25 | 1.21 |

Light runs send under a hundredth of the highest possible traffic. Dense runs do not stay near the log limit: their logs held about 23 ticks with 5 shards
per worker, 41 with 32, and all 60 with 85. The likely cause is that a worker checkpoints one shard at a time, and each capture waits for a tick. The
estimate fits that as 20 ticks plus 0.75 per shard. The 400 ticks of a light log come from the second row; a faster machine holds more, up to the limit.

| Option | Verdict |
|---|---|
| A trial on a miniature graph, or on one shard | Not built. Scenarios name attributes, ids and absolute counts of the real graph, and a coordinator would execute ticks |
| Throttle dense runs to the log limit, or checkpoint several shards at once | Not built. Each checkpoint contains a tick's outbox, so both would cost speed where disks have room |
| Divide the state by its packing factor | Not built. Captures were 0.10 to 0.98 of the estimated state, and heavy runs, whose disks are fullest, would be underestimated. This is why most ratios exceed 1 |
| **The model declares its traffic** | Chosen. The audit model derives it from its parameters. The epidemic uses a constant, for 120 ticks unless it has reinfections or births |

Three checks on new graphs each found one miss. In the first 14 runs, `wavefront` had 2.09 because an outbreak ends; that added the tick count to the declaration.
The epidemic's constant also fell from 0.06 to 0.04, the middle of its measured range. In the next 13, `hub` had 2.31, because the hub's own broadcast was counted
once per edge. With that corrected, another hub graph had 2.07: the signals to the hub are combined before they are sent, which leaves 1.4 of 8.4 MB per burst.
docs/sizing.md has a third hub graph, and the other twelve runs as measured before these two corrections; their graphs have no hub.

The memory estimate needed no change for what it covers. The resident memory of three workers grows by far more: by 1.1 to 2.0 GB in light runs with
estimates of 24 to 442 MB, and by 3.1 to 6.3 GB in dense ones. That includes young generations, the heap's budget for signals and warm graph copies, which
are limited per worker and not reserved per run.

## What went wrong

- A suspended run reports no shortage, and a run without a shortage cancels its recovery. A recovery that pre-empted its own target was therefore
  cancelled and restarted forever, in 5 of 400 simulation seeds.
- A run that had completed, and lost its replicas before its final snapshot, could not be pre-empted by its own recovery (1 of 3,000 seeds).
- A recovery that pre-empted its target counted as backfilled, so three runs pre-empted each other in a cycle (3 of 30,000 seeds). Now only a run
  that takes free capacity does.
- With one dense run at a time, two of three completed. The third did not fit: each final snapshot holds the last outbox, 204 MB per copy, and stayed.
  It also paused the small run for 6 s before it was evicted. Hence two more rules: recomputable snapshots are dropped under pressure, and a worker
  refuses a large run's writes while a sixteenth of its size is still free.
- The first version dropped a snapshot within a second of its creation. The collector had not seen its reference, took the files for an upload in
  progress, and kept them.
- Runs that are storing their final state cannot be pre-empted, and a sweep of short runs always has some. By reasoning, that could starve a large
  run, so backfilling stops while such runs are all that it waits for.

## The processes of a jar

A jar reserves 256 MiB on each of its machines, and admission required that for every machine on which the run would be fastest. In the
[independent check](independent-check.md), with five machines of 600 MiB, a run with 2 MiB of state thus needed 1,282 of 2,550 MiB. No two jars
were ever active together, and one waited 500 s for the other.

| Option | Verdict |
|---|---|
| Fewer machines for every jar on a small graph | Not built. A jar's computation can be far heavier than its graph suggests |
| Reserve only for processes that have started | Not built. Two runs admitted together could then exceed the memory |
| **Start on as few as three machines, and grow when memory is free** | Chosen. The run's coordinator applies the same limit when it extends the pool |

## Sharing a machine

Reservations were not enough. On 32 machines of 2 cores, a high-priority run beside 20 others committed its first tick after 1.1 to 1.4 s, but the
main job had 0.02 to 0.03 of its rate beside careless runs (`benchmarks/driver/sharing.py`). The code had three couplings:

| Coupling | Change |
|---|---|
| Compute tasks were first in, first out, so each light tick waited for a whole dense tick | Fair queueing by measured time, weighted by memory |
| A connection sent all batches before any log record, whatever their runs | Equal bytes per run, with the same order within a run |
| A run sent no log records while 8 MiB of any run were queued | Only its own bytes count |

Only the first was measured by itself: `endemic` beside `dense` with `combine = false`, each with 1 million people, on two compute threads of a busy
host, over three intervals of 8 s.

| Compute queue | `endemic`, ticks/s | `dense`, ticks/s |
|---|--:|--:|
| First in, first out | 2.7 to 2.8 | 2.6 to 2.7 |
| Fair for tick tasks only | 5.3 to 6.8 | 2.6 to 2.7 |
| Fair for all of a run's compute tasks | 90 to 91 | 1.2 to 1.6 |

The second row was the first attempt. A shard's other tasks, such as a capture, still waited behind the dense tick and held up the shard.

**On the real machines these changes gained nothing**: 0.3 ticks/s beside the careless runs, against 0.2 before, 9.4 and 17.4 beside the well-behaved ones
and 16.8 alone. The three couplings came from reading the code, and the dense runs were blamed without an experiment that isolated them. On three
local machines, the dense runs alone left the main job 138 of its 206 ticks/s.

The best remaining guess, untested, is the commit log. Five runs of 2,000 counters propose entries of megabytes, each coordinator sends its proposals in
order, and a run repeats a proposal that is slow. A few committed ticks in 20 s would fit commits that stop almost entirely. Shared disk bandwidth
and the machines' network tunnels are the other candidates. `--neighbours sweep counters` against `--neighbours dense disk` would tell them apart.

## Three stuck runs in 100,000 seeds

Each fix was checked by putting its classes before those of fb99e50, where the seeds failed.

| Seed | Cause | Fix |
|---|---|---|
| 57676 | A recovery was admitted beside its target and then lacked memory. Only runs that lacked memory themselves were suspended, and the target lacked replicas | A run that waits for its recovery is suspended too |
| 59207 | The suspension of a run began a new epoch, whose coordinator polled only the workers in the recorded layout. Another worker of the same machine kept its executors | A run polls every worker whose heartbeat reports memory for it |
| 43951 | All five copies of two history blobs were damaged, so a finished recovery could never be compared | The leader encodes the blob again from the recomputed ticks |

The first two have the same symptom and different causes. For the third, skipping the comparison after a timeout was rejected, because it would
deliver an unverified state.

## One rule for run slots

Recomputations needed no slot, and a paused run gave its slots up without asking for them again. So 30 low-priority forks left a high-priority run 618
of its 7,263 ticks in 10 s, and pausing and resuming four runs put eight on four slots.

| Question | Options | Choice |
|---|---|---|
| A paused run | Frees its slots, and a resumption is a new kind of queue entry; or keeps them until it is pre-empted | The second. Any run may already pre-empt a paused one, and a pre-empted run already queues. It adds no state, and covers stalls too. The cost is a replay after a pause on a full cluster, and up to 60 s for which a stalled run holds slots |
| The recomputation of a fork's first state | Ahead of the queue, as before; or at the fork's position | The second. Otherwise forks overtake other owners |
| Exports and repairs | No slot; an ordinary slot; or one spare slot per machine | The last. With ordinary slots, an export or the repair of a lost history could wait for days |
| A recovery | A slot of its own; or its target's | Its target's, which executes nothing meanwhile |

Only the chosen options were built.

## Jars that do not fit together

The worker killed the child that most exceeded its estimate, and counted that as the model's crash. Three low-priority jars with tables of 550 MiB
thus failed a high-priority one with 700 MiB. A pre-empted jar also kept its JVMs, with their static data.

Now a process is at fault only if it exceeds the limit alone. Workers report each run's peak, and the leader pre-empts the runs that do not fit, by
priority and submission. The worker gets the same order in the reply to its heartbeat, and evicts by it until the leader has acted.

| Option | Verdict |
|---|---|
| Evict the process that most exceeds its reservation, or that grew last | Not built. The first is the large main job again, and the second is unreliable when runs start within seconds of each other |
| Charge measured memory to the ordinary reservation | Not built. That is checked for the whole cluster, so a run could resume onto the same full worker without end. The 256 MB young generation of each JVM would also count against small workers |
| Follow `MemAvailable` | Not built. It needs a margin against a JVM that fills a gigabyte per second, and does not know a container's limit |
| **A limit per worker, lowered after a kill by the kernel** | Chosen. First and second JVMs together may exceed the machine, so the kernel can act before the worker does. Its `oom_kill` counter tells that from a user's kill. The test injects the counter; no real kill by the kernel was tested |

That left a jar that the kernel kills beside built-in runs only, which a lower limit for jars cannot displace.

| Option | Verdict |
|---|---|
| Never count a kill beside another run | Not built. The jar would be killed for as long as the other runs last, and a high priority would gain it nothing |
| Give the jar its machines alone after one kill | Not built. One kill would keep even small runs out for days |
| **Each kill halves the memory that its reservation leaves to others** | Chosen. The ordinary queue then decides who waits, and a jar that cannot fit ends up alone, where kills count |

It needs no new message. On a shared machine the leader's ranks start at 1, so a rank above 0 shows a neighbour, and the worker reports a limit of 0
until the run is pre-empted. On a local cluster with a mock of `/proc/vmstat`, a jar that was killed whenever it passed 400 MB was queued beside a built-in
run. With a high priority it pre-empted that run and advanced; when the kills continued it failed, and the other run resumed.

A jar's printing was limited per process, so twelve runs added 230 MiB to one worker's log. A budget per worker would silence later runs, and a file
per run is deleted when the run ends, before anyone reads it. Two rotated files bound it for any number of runs.
