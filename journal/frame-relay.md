# Two-hop routing of frames

## Problem

Every worker sent one frame of about 2.5 KB to every other worker in each tick. On machines whose network runs on their
own two cores, the event loop and the tunnel then took 42% of a core, against 60% for the executors. The cost grows with
the number of machines while the work per machine does not.

## Options

| Option | Frames per worker and tick, of n workers | Verdict |
|---|---|---|
| Direct | n - 1 | Used below 20 workers, for frames above 6 KiB, and when a worker sleeps |
| One worker per machine and run | Machines - 1, however many workers a machine has | In place of aggregation per machine |
| Along the row of a square grid, then along its column | About 2 sqrt(n), with 1.7 times the bytes | Used otherwise |

The first hop overlaps the report and the second the release, so the extra hop costs little latency. A relay waits for its
whole row, hence the coordinator enables relaying only for ticks in which every worker executes. A new placement ends all
waiting, and senders repeat what they gave to a relay that has left it. A paused relay therefore costs no more than its
own takeover. Any other loss is covered by the fetch from the sender.

## Measurements

Milliseconds per tick of `endemic` on `regional`, in windows of 4 to 5 s that alternated within one run.

| Machines, people | Direct | Relayed | Gain of the means |
|---|---|---|--:|
| 32, 50 million | 39.7, 37.2, 43.6 | 35.2, 39.7, 36.2 | 8% |
| The same, another run | 42.7, 39.1, 37.2 | 41.3, 41.8, 37.6 | none |
| 59, 50 million | 36.9, 37.7, 35.6 | 34.4, 31.2, 33.1 | 10% |
| 64, 100 million | 59.2, 62.8, 63.3 | 57.4, 51.2, 51.3 | 14% |

The first pair of windows at 32 machines (38.5 direct, 49.7 relayed) fell into the warm-up and is left out. The limits of
20 workers and 6 KiB are estimates from the costs below; they were not measured.

## Wrong guesses

- An idle worker's 212 packets per second cost 11% of a core, so I expected packets to be nearly the whole cost. Relaying
  cut them from 55 to 22 per tick at 32 machines, and the tunnel's CPU time per tick fell only with the tick itself. Bytes
  cost as much, about 20 ms per MB and direction.
- About every 6 s one link stalls for 150 to 350 ms, which costs 3% of the run. The kernel counted zero windows and
  pruned receive queues, but neither a 4 MB receive buffer nor CUBIC instead of BBR removed the stalls.

## What remains

At 64 machines the release and the report take 12 to 20 ms, against 6 ms at 32: one event loop sends every release and
25 polls per second and worker. Those runs also shared the coordinators with the copying of a new graph. Sending releases
along the same grid is the next thing to try.

## Stalled links

A later trace had a wait of over 100 ms for batches in 1% of the ticks, usually at five workers at once: one link to their
relay had stalled, and only the fetch timer ended the wait. A release proves that all frames of the tick before have been sent,
so the timeout can be far shorter. A worker that lacks a relayed frame 10 ms after the release, and again after 30 ms, asks its
sender to repeat it through a worker that was not on the route.

| Longest wait for batches in a tick, ms; one run each | p99 | p99.7 | p99.9 |
|---|--:|--:|--:|
| Before | 28 | 82 | 119 |
| After | 32 | 38 | 50 |

Some worker asks in 17% of the ticks, mostly without need, which adds about 1% to the packets. At first the p90 seemed to rise
from 10 to 18 ms; the repeated frame had been counted as the one that completed the inbox.

In 2 of 12 takeovers, one or two workers waited 130 to 160 ms longer than the new primaries. A sender repeated only its newest
frames when their relay failed, although it could be a tick ahead of the receiver, which is the likely cause. It now repeats two
ticks.
