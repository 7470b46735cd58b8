# Run-ahead

Built, measured and removed: on real machines it made ticks 5 to 9% **slower**, although a replay predicted a gain of 8 to 16%.
Commit 999d711 has the code and its tests. A [second attempt](#second-attempt-with-the-event-kernel) gained nothing either. No other exchange pattern gained 3%.

With run-ahead, a worker sends the frames of tick T+1 after that tick's timer updates, before its inbox is complete, so two
ticks share one stall and one round trip. For the worker that reports last, the release and the report take 7 to 9 ms of a tick of
19 to 25.

## Which scenarios allow it

Each tick was repeated from a capture with an empty inbox, on 4 of 16 shards of a million people.

| Scenario | Ticks of a shard | Those whose batches depend on the inbox |
|---|--:|--:|
| `endemic` | 600 | 0 |
| `realistic` | 596 | 0 |
| `covid` | 596 | 49 |
| `realistic` with tracing | 596 | 549 |
| SIRS | 600 | 599 |

`realistic` still cannot use it, because its thresholds read the previous tick's counters.

## Replays

A replay keeps each worker's measured early, late and transit time of each tick, and scales the executors' time. The threshold for
building run-ahead was a gain of 15%. Times are ms per tick on 32 machines of 2 cores, with 50 million people.

| Trace | Executor time | Barrier | Run-ahead | Gain |
|---|--:|--:|--:|--:|
| 0.2.0: 12,346 ticks of 26.4 ms | 1.0 | 23.3 | 22.3 | 4% |
| | 0.6 | 15.4 | 13.5 | 12% |
| | 0.45 | 13.5 | 10.3 | 24% |
| The block engine of e2254ee: 2,623 ticks of 19.4 ms | 1.0 | 16.9 | 15.5 | 8% |
| | 0.75 | 13.9 | 11.7 | 16% |
| | 0.5 | 11.9 | 8.1 | 32% |

For the barrier, the model is 2.5 to 3 ms optimistic. It sends the frames after half of the early work. After all of it, as built, the
last three rows take 15.8, 12.0 and 8.6 ms.

## The design

About 700 lines of production code, against an estimate of 1,200.

- A model calls `allowRunAhead`. It then reads no counter, has no aggregate, threshold, selection or per-edge signal, and changes a
  broadcast only in an update that a timer or `stayActive` has requested. Both engines enforce that. `epidemic` declared it without
  interventions and later seeds, if no transmission enters or leaves a contagious state.
- The stored plan has a flag, with which shards receive no counters. So the globals of T+2 are known once T is complete.
- Early updates already encoded their sections, so the engine only had to assemble the outbox early.
- The report of T waits for the early work of T+1 and carries its destinations. A separate early report would have doubled the
  coordinator's messages. A resent release withdraws the wait, so a blocked update cannot hold back the tick before it.
- The coordinator releases T+2 if every shard has such destinations and they wake all shards. It stores the reports of T+2 until T+1 is
  complete. In every other case it falls back to the barrier, and asks again after an exponential backoff.
- The hashes of the consumed batches detect an early batch that differs from the final one, before any commit.

3,100 simulation seeds with random faults passed, 1,000 of them with the replay of every tick, and caught two planted bugs. Of the first
1,500, 1,271 released a tick ahead. The
differential test found one bug: stale sections in the early outbox of an idle shard. Jars were not tested in a child process.

## Measurements

32 machines of 2 cores whose network runs on the same cores; `endemic` with the engine of e2254ee; ms per tick after tick 1,000. Without
faults, the coordinator switched run-ahead on and off every 4 or 6 s of one run. Smaller graphs stand for faster executors.

| People | Workers in use | Barrier | Run-ahead | Change | Replay of the barrier's ticks |
|---|--:|--:|--:|--:|--:|
| 50 million | 32 | 19.6 | 21.3 | +9% | -8% |
| 36 million | 27 | 17.0 | 18.3 | +8% | -8% |
| 18 million | 19 | 14.4 | 15.2 | +5% | |
| 50 million with pauses, one run each | 28 | 25.8 | 27.1 | +5% | |

The last two runs took 124.1 and 129.6 s for 4,000 ticks, with equal final digests. They show that sharing one placement between both
modes does not explain the loss. At least 98% of the ticks with run-ahead were released before their predecessor was complete.

## Why it loses

The tick is bound by the CPU of one worker, not by the round trip. With 50 million people:

| | Barrier | Run-ahead |
|---|--:|--:|
| Ticks whose last worker was also last in the tick before | 25% | 68% |
| Executor time per core of the last worker, ms | 14.9 | 17.9 |
| The same for the mean worker | 9.4 | 9.2 |
| The last worker's time from its last input or report to its next report, ms | 10.5 | 21.7 |

With run-ahead, that last figure is the whole tick: the round trip is hidden, as intended. But the slowest worker was already using it for
early work, and it stays the slowest for many ticks.

The replay assumes that a worker's times do not depend on the barrier, and that is wrong. The executors of a window's busiest worker
took 10 to 15% longer with run-ahead than in the adjacent windows without it. The same selection applied to windows without run-ahead gave -2 to +6%. Lightly loaded
workers became 3 to 11% faster. I did not find out why. Candidates are hosts that throttle a machine which never idles, and
background threads that `SlackScheduler` returns to their normal priority.

A planner that leaves every worker some idle time, and counts a shard's frames and logs, might turn the loss into a gain. That was not tried. Machines with more cores
or a slower network were not measured; a local cluster with 400,000 people took 4.8 ms per tick instead of 6.3, while still warming up.

## Second attempt, with the event kernel

With the event method, a trace of the main job had the release and the report in transit for 53% of a worker's tick, and 10% in its executors.
The port was reverted, and is not in the history; commit 999d711 has the code that it started from. After its early changes, the kernel draws the segments that start in the
tick, and encodes that tick's bucket of attempts without removing it. This needs uniform hazards, tabulated changes, no tracing, no
threshold, and no infection into a contagious state. It ran ahead only with 8 or more workers with primaries.

260 simulation seeds with random faults passed, 200 of them with the vector loops that pack the state. On processes, 31,000 ticks with about 45 pauses and
kills equalled the reference engine.

32 machines of 2 cores with 3 to 5% stolen time; 2,101 ticks with six pauses, alternated, with equal final digests:

| | Barrier | Run-ahead |
|---|---|---|
| Wall time, s | 81.0, 77.8 | 81.9, 75.7 |
| Mean ms per tick from tick 500 | 29.7, 26.7 | 28.5, 26.4 |
| Ticks whose last worker was also last in the tick before, from tick 480 | 19 to 34% | 46 to 73% |
| Median compute time of the last worker, ms | 4.5 to 10 | 19 to 23 |

The gain of 1 to 4% per tick is within the noise. As before, the round trip is hidden and one worker's CPU becomes the limit: it takes 21 ms for about 20 core-ms
on two threads. The primaries were still on 25 to 30 machines, beside replays and the JIT compiler, which took 18% and 14% of both cores. So the time in transit
was mostly time in which a machine was busy. It may be worth repeating once the primaries have machines of their own and warm JVMs.

## Other exchange patterns

A C program with the main job's traffic on the same machines: 6 ms of compute per core, 65% of it early, perfectly balanced, with
logs, checkpoints and one stall of 10 ms per tick. It has no TLS, disk or JVM. Six rounds of 100 ticks in random order.

| Pattern | Frames per worker | Mean, ms per tick | Range |
|---|--:|--:|---|
| **Today's: a grid of 8 by 4, and a coordinator** | 10 | 14.9 | 14.0 to 15.7 |
| Direct frames | 31 | 16.5 | 15.8 to 17.4 |
| A grid of 4 by 4 by 2 | 7 | 15.8 | 14.5 to 17.7 |
| A hypercube | 5 | 18.0 | 17.6 to 18.7 |
| Reports travel with the frames to one worker per row, which forwards them | 10 | 16.1 | 14.9 to 17.4 |
| The same, and that worker distributes the release | 10 | 17.8 | 15.9 to 20.0 |
| The frames are the barrier, without the coordinator's round trip | 10 | 14.5 | 13.9 to 15.2 |
| The same on the grid of 4 by 4 by 2 | 7 | 15.7 | 15.0 to 16.5 |
| Run-ahead | 10 | 13.1 | 12.8 to 13.4 |

Every added hop costs more than the messages that it saves. Without the coordinator the gain is 2%, within the noise, because the
frames' two hops take as long as the report and the release. In the product's trace too, the last worker still waits 1.5 ms for frames after its release.

## Wrong guesses

- That run-ahead hides the slowest worker. That worker stays slow for several ticks.
- That a replay or a balanced probe gives at least the sign of the effect. Both predicted a gain.
