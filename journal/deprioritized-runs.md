# Small runs yield to a large one

## Problem

With [pacing](traffic-pacing.md), the main job on 32 machines kept 0.49 to 0.62 of its rate beside careless runs. The goal is 0.85, and
the loss had not been profiled. **Nothing below was measured on real machines.**

## Method

Four workers on one host, each with two cores, a network namespace and TLS; one coordinator on two more cores; one disk. The main
run is `endemic` on 6.25 million people in 32 shards, which is the main job's load per worker. The neighbours are those of `sharing.py`,
with 250,000 people in the dense ones. Three of them get a slot at once. The figures come from the tick trace, each thread's
`schedstat` and the safepoint log. These workers are idle 10% of the time and real ones 50%, and a byte costs less CPU time here.

## Where the time went

Per worker, before the changes, in % of one core. Two windows of 8 s each, after warm-up:

| Beside | Ticks/s | Compute | Event loop | Log, disk, checkpoints | MB/s sent | Pauses of all workers, ms/s | Last worker's wait for batches, ms |
|---|---|---|---|---|---|---|---|
| Nothing | 122, 132 | 133, 137 | 27, 28 | 9, 11 | 25, 28 | 21, 20 | 0.0 |
| Three dense runs | 67, 70 | 81, 86 | 50, 52 | 26, 28 | 133, 151 | 92, 64 | 0.2 |

- **Dense runs cost bytes, not tasks.** Their compute tasks are 10% of a core. The event loop, the log and the collector work in proportion
  to the bytes, at a priority above every tick. The fair queue saw none of that, and the pacer only keeps queues short.
- **Jars bypassed the fair queue.** A looping and a leaking jar left 29 to 43% of the lone rate. In a profile on a busy host, their model threads took
  47% of a core and their compilers, collectors and start-up 34%, against 22% for the main run's tasks.
- Many counters cost at most 9% more than few, and the longest commit gap stayed below 250 ms. Nothing was changed for them.

We had blamed long tasks and disk bandwidth. Pre-empting the tasks alone gains 2 to 6% beside dense runs in a warm JVM.

## Options

Switched in the running workers, in three rounds of 8 s per option. The first round still includes compilation.

| Beside three dense runs | Main run, ticks/s | Ticks of the dense runs |
|---|---|---|
| No pacing | 28, 69, 69 | 32, 41, 36 |
| Pacing, as before | 46, 67, 70 | 36, 35, 36 |
| Their tasks on threads of a low priority | 59, 71, 71 | 37, 36, 36 |
| A limit of 16 MB/s per worker | 88, 95, 102 | 19, 18, 17 |
| **Both** | 95, 104, 117 | 20, 19, 18 |
| Both, with 8 MB/s | 93, 112, 123 | 10, 11, 12 |
| Sparse runs instead, as before | 81, 89, 86 | |
| Sparse runs on those threads | 95, 89, 103 | |
| No neighbours | 119, 122, 132 | |

The first two rows answer an open question: on fast links, pacing costs no throughput. It raises the median tick from 9 to 12 ms and
lowers the p99 from 89 and 99 ms to 51 and 60. The dense runs' counts include the filling of their commit window. Over 88 s with the
limit, they committed 0.5 ticks/s together, against about 4.5 executed without it.

| Beside `loop` and `leak`, 10 s each; 143 ticks/s alone | Main run, ticks/s |
|---|---|
| As before | 20, 40, 43 |
| Their model threads at the low priority | 51, 73, 62 |
| **Also the other threads of their JVMs** | 110, 131, 127 |

In the last row the JVMs spent most of the window starting, so the longer windows below are the better measure of the defects.

| Not built | Reason |
|---|---|
| Threads for every run, with a nice value from its weight | Would replace the fair queue, but a sweep on 32 cores needs thousands of threads, and a pinned one waits while other CPUs are idle |
| A limit for all heavy traffic beside a light run | A tiny run would slow a large dense one several times |
| Deprioritizing by size alone | It would slow a small forecast of high priority. Workers know only the leader's order, so a small run that was submitted before the large one is not deprioritized either |

## Result

2dca9084 and the new build alternately, on a new cluster each time, with 20 s per figure. Three such clusters ran at once on a machine of 32 cores.

| Links | Neighbours | Before, ticks/s | After |
|---|---|---|---|
| Unlimited | None | 86, 90, 91 | 91, 91, 91 |
| | All kinds, well-behaved | 25, 21, 18 | 50, 55, 51 |
| | All kinds, careless | 25, 33, 30 | 68, 70, 70 |
| | One sparse run and two correct jars | 10, 21, 21 | 40, 47, 48 |
| | One dense run, `loop` and `leak` | 7, 18, 14 | 36, 57, 53 |
| | `loop` and `leak` | 25, 38, 30 | 61, 83, 71 |
| | Sweep and long run with few counters | 67, 74, 68 | 74, 87, 82 |
| | The same with 2,000 | 61, 70, 68 | 78, 86, 78 |
| 300 Mbit/s | None | 72, 76, 77 | 75, 75, 75 |
| | All kinds, well-behaved | 13, 27, 17 | 40, 45, 51 |
| | All kinds, careless | 28, 35, 32 | 59, 58, 63 |
| | One dense run, `loop` and `leak` | 15, 21, 15 | 57, 65, 64 |

"All kinds" does not reproduce the miss, because with three slots the careless dense runs keep the jars queued. The fixed set of three
does: its ratio was 0.70, 0.84 and 0.67, and is 0.90, 1.20 and 1.11. The correct jars execute 13 to 30% of their former
ticks in those 20 s, and the sweeps about half.

## What went wrong

Windows of 8 s hid a defect that one of 90 s showed. The limit also covered checkpoint chunks, which starved behind their run's batches.
Their repeated requests filled the 24 MiB of bulk data per peer, so further chunks of any run were dropped. The main run made 67 ticks/s.
Chunks are now exempt, since they have the checkpoint budget, and each run may queue 4 MiB of them. Log records are also no longer repeated
while over 16 KiB are queued, instead of 2 MiB. With all three changes it made 92; each figure is one trial.

## Fewer mechanisms

| Job | Before | Now |
|---|---|---|
| CPU | `TickTasks`, `FairTaskQueue`, nice values per lane, `SlackScheduler`, overdue calls | `FairTaskQueue`, nice values per lane, `SlackScheduler`, deprioritization |
| Network | `TransferScheduler`, `FetchScheduler`, `VerificationQueue`, the deferral in `LogSender`, the order in `SendQueue`, `Pacer` | `TransferScheduler`, `FetchScheduler`, `VerificationQueue`, `Pacer` |

These are merges; every policy still exists. Deprioritization is one thread priority with two causes, a larger run and an overdue call,
and its rate limit is part of `Pacer`. 2dca9084 has all the former designs.

| Removed | In | Now |
|---|---|---|
| `TickTasks`, a queue in front of the fair queue | 71b75349 | One queue orders runs and their tasks |
| The deferral and timer of `LogSender` | eabc1c45 | The timer of `VerificationQueue` sends the records |
| The order and rotation of `SendQueue` | 66dcc404 | `Pacer` has one order for all streams |

The others stay for their earlier figures: [deferred records](worker-overhead.md) 3%, [the repair throttle](repair-throttle.md) a p99 ratio of 1.12
against 1.33, [fetch limits](blob-transfer.md) 181 s against 795 on slow links, and [`SlackScheduler`](thread-priorities.md) 26.9 ms against 33.7.

A lone run with the merges and deprioritization together; `local.py` on 32 cores, alternating, ms per tick:

| Workload | Before | After |
|---|---|---|
| `main`, 8 million people | 9.6, 7.4, 7.9, 7.5 | 7.4, 7.7, 8.2, 7.1 |
| `skewed`, 6 million, two threads per worker | 14.2, 14.5, 15.8, 13.9 | 13.5, 16.4, 15.5, 13.2 |
| `dense`, 1 million | 50, 39, 45, 37 | 44, 48, 37, 37 |

In `main`, the fifth longest commit gap that the polling client saw was 0.22 to 0.28 s before and 0.29 to 0.41 s after, for a reason that was not
found. The coordinator's trace of three more pairs does not confirm it: the median gap was 76 to 79 ms in all, and the longest 110 to 143 ms
before and 111 to 122 ms after.
