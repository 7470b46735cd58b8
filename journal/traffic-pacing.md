# Pacing heavy traffic

## Problem

On three workers with links of 100 Mbit/s, `endemic` made 19 ticks/s beside three sparse runs and 1 beside three dense ones, with the
CPUs 54% idle. The link's queue was full (0.95 MB, a round trip of 55 ms), each socket held up to 330 KB more, and a partly written
message of several megabytes kept other runs' messages of its class waiting.

## Options

The workload has 500,000 people in `endemic` and 300,000 in each neighbour, with 90% of the edges cut. All processes share five cores of
a busy machine, and one token bucket of 300 Mbit/s on the loopback interface. Each figure covers 10 s.

| Option | Ticks/s beside sparse runs | Beside dense runs | Link use beside dense runs, Mbit/s |
|---|---|---|---|
| Before | 26, 23, 17 | 1, 1, 0 | 294, 300, 301 |
| Streams that interleave by frame, without pacing | | 0, 2 | 299, 300 |
| **Streams, and a window with a delay target of 5 ms** | 28, 27, 28 | 89, 103, 112 | 241, 269, 280 |
| The same with 2 ms | | 20, 123 | 60, 281 |

The first and third rows alternated. Interleaving gains nothing alone, since the bytes wait outside the process; pacing needs it.
The run is faster beside dense runs than beside sparse ones because those take CPU time. The dense runs pay with up to a fifth of the
link, and with the bandwidth that the light run now uses.

| Not built | Reason |
|---|---|
| A connection per run | The link's queue is shared. An earlier trial with a second cluster reached 14 ticks/s |
| Per-flow queueing in the kernel | Needs root, and does not reach a switch or a tunnel |
| A window per peer | With 31 peers the minimum windows alone are 40 ms at 100 Mbit/s, and a run with few peers gets a small share |
| A rate limit per run | A rate that has grown between two ticks overloads the link until the controller reacts. A window limits the queue at once |
| Pacing all traffic | A noisy round trip would close the window on a run that is alone |

A flow is heavy above a backlog of 1 MiB. The main job sends about 310 KB per worker and tick, and its log records leave in bursts of about
1 MB. No other threshold was tried. Acknowledgements come from the receiver's event loop, so its backlog counts as queueing delay.

## What went wrong

A simulated link (`PacerTest`) showed these defects of the first version, which had made 44 ticks/s.

| Defect | Fix |
|---|---|
| With 31 peers, each one's first round trip included the queue of the others, and the queue grew to 51 ms | The first sample is reduced by the delay that the others have measured |
| A stalled peer was exempt from pacing, so that TCP's timeout would close it. Its burst stalled all others, which became exempt too | It gets no further chunk, and the transport closes it after 5 s |
| A chunk was a quarter of the window, so on a path of 80 ms its own transmission exceeded the target | A chunk lasts a quarter of the target |
| After a change to a longer route, the link was 11% used | At the minimum window, 16 delayed samples in a row raise the base |

## Fast links

One machine of 32 cores without other load, alternating. A run that is alone is not paced.

| Alone, ms per tick | Before | After |
|---|---|---|
| `endemic`, 2 million people, 8 workers | 4.50, 3.77, 3.84, 3.56 | 4.35, 3.94, 3.78, 3.80 |
| `dense`, 2 million people, 4 workers | 116, 65, 64, 55 | 70, 58, 61, 64 |

| `endemic` on 8 million people and 4 workers, beside three runs; 8 s each | Before | After |
|---|---|---|
| With few counters, ticks/s | 163, 168, 162 | 148, 167, 161 |
| With 2,000 counters, ticks/s | 144, 155, 157 | 152, 156, 154 |
| Commit latency beside those, ms; 14 with few counters | 52, 27, 25 | 25, 24, 22 |
| Sparse, ticks/s | 130, 143, 141 | 138, 143, 140 |
| Dense, ticks/s | 119, 174, 127 | 129, 73, 99 |
| Ticks/s of one of the dense runs | 0.8, 0.1, 0.9 | 0.4, 1.6, 1.5 |

**The dense row misses the goal of 85%, and may be worse than before.** There the network is not the limit: all processes share one disk,
and the main run's commits take up to 133 ms instead of 12. It is slower in the trials in which the dense runs
advance more. The cause was not isolated. It is not the delay target: in six longer trials each, on a noisier machine, 5 ms gave 55 to 129 ticks/s (median 96) and 2 ms
gave 73 to 123 (median 93). Disk bandwidth and garbage collection remain undivided, and a compute task is not pre-empted.

A commit latency of 600 ms beside runs with many counters did not recur, so the commit path is unchanged. These runs made about 400
ticks/s. With all processes on five cores, such neighbours halved the main run's rate in two trials and cost it 0 to 21% in two others.

## On 32 machines

With 7c7ed797, the main job kept 0.49, 0.53 and 0.62 of its rate beside all careless runs ([the figures](../docs/queue.md#measuring)). 0.2.0 had kept
about 0.02 on other machines. That build also has the changes of admission, so the gain is not the pacer's alone. [deprioritized-runs.md](deprioritized-runs.md) has a local profile of the remaining loss,
and a comparison with and without pacing on fast links.

## Limits

- Runs with less than 1 MiB per worker and tick are never paced, and can queue that much.
- The window follows all peers together. One slow receiver among many fast ones does not close it.
- `TransferScheduler` remains, because it also budgets the disk and throttles the repairs of a run that is alone.

## A deleted run's snapshot

One check that deleted runs stop sending failed on a loaded machine, with 25 MB after 3 s against a limit of 20. Load was not the cause: in five
more trials a link of 300 Mbit/s stayed full for 3.0 to 3.6 s. We suspected socket buffers, which held 2 MB, and duplicate blob chunks, which took
under 1 MB per peer. The traffic was the replication of an automatic snapshot of 62 MB, whose job outlived its run.

The end of an epoch now cancels its replication jobs, and a worker drops a deleted run's requests instead of waiting 5 s for their leases. Sending then
ended after 0.3 s, in one trial.

The first version could stop all replication of a coordinator: cancelling its last job left an advance marked as scheduled. Two simulation seeds found that.
