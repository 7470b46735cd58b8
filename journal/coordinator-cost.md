# The cost of a run's coordinator

## Problem

In the main job, the machine of the run's coordinator had its two cores [60 to 80% busy](worker-overhead.md#the-critical-path), and every
release and report passes through it. That included the benchmark driver's status requests.

## Changes

They were made together, and their original figures are lost. **No gain is claimed for any of them.**

| Commit | Change | Reason | Measured alone |
|---|---|---|---|
| e61101e | The fault load reads tick times through connections of its own | Every machine's status requests had moved to the run's coordinator | No |
| 1255da6 | A coordinator's heap may outgrow its marking threshold | At 138 MB, marking paused the barrier for 8 to 35 ms about once per second | No |
| 809df35 | A read asks the previous quorum first, and the other followers after 10 ms | Every status request made each follower handle a heartbeat | Below |

## Hedged reads

590cb47 with and without 809df35, alternately on new processes: 12.5 million people on 8 workers, 3,000 ticks without faults, about 60
status requests per second. All machines had 4 cores.

Only three of six trials were retrieved: 20.1 ms per tick with hedging, 11.8 without, and 12.1 with. Their final digests are equal. That shows
no gain, and is too few to show a loss; the slow first trial was not examined.

These coordinators were not short of CPU time, so the case for which the change was made, 32 workers and coordinators of 2 cores, remains
unmeasured. Since it added state without a measured gain, the hedging was removed.

## 60 workers

In [the run with 400 million people](lab-run.md), at 21 ticks per second, one sample of 5 s showed the coordinator's machine using 0.76 of its 4
cores: 0.34 for the network tunnel, 0.16 for the event loop and 0.05 for HTTP. A plan took 2.7 ms of the event loop. The release and the
report took 4.9 ms for the mean worker, against 5.1 ms with 8 workers and a coordinator of one core. So a tree has little to gain at this size.

## 256 workers

Not built or measured. By extrapolation, 256 workers at 35 ms per tick need about 0.9 cores of the one event loop and 2 cores for the tunnel.
Reading the code gives these further limits:

- `LoadMonitor` charges 0.15 ms per peer, or 38 ms, although the relay grid sends to only 30 peers.
- A frame counts as late after 10 ms at any size. One late relay causes 16 by 16 requests, each with two more messages.
- Whenever a worker gains its first primary or loses its last, one tick can send 255 direct frames per worker. With one shard per
  worker, that is most migrations.
- During a takeover, every silent worker is polled each 30 ms, which is 8,500 polls per second.

A possible tree has one responsive worker per row of the grid forward releases, polls and placement changes, and combine the answers. Only a direct poll
may count towards a failure, and repeated releases must go directly, so that a paused relay cannot silence its row. A relay must
state how long it held each report, or the planner takes that time for a stall of the sender.
