# A worker's cost outside the executors

## Problem

In the main job of 0.2.0, everything but the executors cost a worker 15 core-ms per tick. The goal was 10. **It is missed:** the
changes below gain 1 to 2% of a tick, and no other option gained 3%.

## Method

32 machines of 2 cores, without faults. Every process drew each option anew in every second from the wall clock, so one run
compares up to nine options. Effects are regression coefficients of the time per tick, after subtracting a moving median and
clipping outliers, with their standard errors. Several trials are weighted by their variances. An effect that outlasts a second, or
consists of rare stalls, is underestimated. The instrumentation was not committed.

## What a worker sends

Per tick of 25 ms, before the changes:

| Kind | Messages | KB |
|---|--:|--:|
| Frames, in two hops | 9.4 | 127 |
| Log records | 4.0 | 151 |
| Checkpoint chunks, offers and requests | 0.3 | 45 |
| Report | 1.0 | 1.5 |
| Status | 0.4 | 0.3 |
| Heartbeats | 0.2 | 0.02 |

Those are 15 writes and 21 packets. Polls already travel with releases. Halving the messages with log records saved 0.3 core-ms per
message, so messages account for about 4.5 core-ms of the event loop and the network, and bytes for about 6. The event loop's profile is flat: writes
22%, results of tasks 14%, handlers 14%, `epoll_wait` 13%, decryption 9%, decoding 8%, reads 5%.

After the changes, the event loop takes 3.8 core-ms and the processes outside the JVM 6.0, with 20 packets. The JVM's other threads were not measured
again; they had 2.7. The earlier figures of 4.6 and 8.1 come from another cluster, and this one had 4.0 and 6.3 in a comparable run
with half of the changes, so most of the difference is the machines.

## Options

Ticks took 21 to 26 ms.

| Option | ms per tick | Verdict |
|---|---|---|
| **A worker's shards verify in one round, not in turns** | -0.3 ± 0.2 | Chosen. It is simpler, and saves 1.3 messages |
| **Checkpoint chunks leave at once** | 0.0 ± 0.2 | Chosen; `DeferredSends` is deleted. Not measured with `realistic` |
| Log records leave at once, not behind the frames | +0.8 ± 0.3 | They still wait: 3% |
| **Placement changes as differences** | +0.2 ± 0.2 | Chosen. A defect had sent nearly every change as a whole placement, 10 KB to each worker |
| The status waits up to 10 ms for the report | +0.2 ± 0.2 | No; it saved 0.2 writes |
| A status every 100 ms instead of 50 | 0.0 ± 0.2 | No |
| Verification every 200 ms instead of 100 | -0.5 ± 0.4 | No |
| All workers verify in every fifth tick | -0.4 ± 0.5 | No |
| Records leave when the compute threads are idle | +0.8 ± 0.5 | No; they then share no packets with frames |
| `TCP_QUICKACK` off after every read; after every write too | +0.2 ± 0.4; +0.7 ± 0.3 | No; the number of packets did not fall |
| The report is written before the frames are encoded | +0.3 ± 0.6 | No |
| Releases go to the slowest workers first | +0.2 ± 0.2 | No |
| A late frame is rerouted after 25 ms instead of 10; never | 0.0 ± 0.3; -0.1 ± 0.3 | Unchanged. On 21 machines, never gained 0.4 ± 0.15 of 15 ms |
| Chunks of 100 KB instead of 512 | +0.8 ± 0.6 | No |
| Other time slices, a real-time or pinned event loop, yielding between tasks | Within 0.8, ± 0.6 | No |
| A coordinator's event loop is real-time; its other threads are idle-priority | +0.2 ± 0.4; +0.2 ± 0.2 | No |
| No checkpoint starts in this second, as a bound | -2.2 ± 0.5 | The other seconds had more, so checkpoints cost about 5% |

A grid of three dimensions was only calculated: 7 messages instead of 9.4 with 2.06 times the bytes instead of 1.68 saves 0.2
core-ms. [Other exchange patterns](run-ahead.md#other-exchange-patterns) were later tried in a probe.

## The critical path

Means in ms for the worker that reports last, in one run each:

| Coordinator's machine | Building releases | Release in transit | Until the report | Report in transit | Completing the tick | Tick |
|---|--:|--:|--:|--:|--:|--:|
| Under 1% stolen by its host | 0.6 | 3.2 | 16.6 | 3.3 | 0.5 | 24.1 |
| 8% stolen | 0.9 | 5.4 | 12.7 | 5.3 | 0.6 | 25.0 |
| The same, with pauses | 1.3 | 5.9 | 14.0 | 7.8 | 0.7 | 29.6 |

The coordinator's two cores are 60 to 80% busy at 40 ticks per second, including the driver's status requests, so it is the next limit once
executors are faster. I wanted to give a run to the coordinator whose timers are most punctual, but that lateness did not follow the
stolen time, which itself changed within a minute.

From its previous report to its last one, the last worker used 4.7 core-ms more than usual in compute threads, 4.5 more in time
without samples (mostly stolen), and 1.0 to 1.5 more each in the event loop, the network, C2 and the kernel's memory monitor.

## The start

The first 750 ticks take twice as long as later ones; the goal was 1.4. Tick 0 takes 3.5 s, and ticks 1 to 50 take 7 s with four times the
executor time. Until tick 750, C2 uses half a core. Groups of eight workers of one run had different options:

| Option | Result |
|---|---|
| No C2 for the protocol and Netty; for the protocol only | The event loop stays at 6.4 and 4.9 core-ms instead of 4.0 |
| Two C2 threads; compilers never under `SCHED_IDLE` | No faster executors |
| The engine is compiled five times sooner than other code | Executors take half the time in ticks 3 to 10. On all workers, 750 ticks took 31.4 s against 33.3 and 35.3, but later ones were slower for a minute. Not used |
