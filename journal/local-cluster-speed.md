# Speed of a local cluster

## Problem

Four workers on 16 cores should come within 1.5 times of the Java kernel on `endemic`; they started at 1.9. The final
figures and the method are in measurements-0.1.0-one-machine.md, `dense` is in dense-traffic.md and pauses are in
garbage-collection.md. CPU times come from `/proc/PID/task/*/stat`.

## `endemic`: the executors dominate

CPU-ms per tick at 50 million people, in the median run (68.7 ms per tick, so 1,100 CPU-ms are available):

| Kernel | Compute threads | Coordinators, with the driver's polling | Event loops | Checkpoint and disk threads | Log threads |
|--:|--:|--:|--:|--:|--:|
| 573 | 904 | 57 | 51 | 45 | 9 |

The cores are saturated, and the compute threads alone need 56 ms per tick, 1.6 times the kernel. The guess that the
exchange and the log were the largest terms was wrong: removing all cluster-side work would still miss the target.

At 5 million people the barrier costs 1 ms, and the division of shards among threads matters more. With an earlier
engine, 16, 32 and 64 shards took 11.0, 10.8 and 8.9 ms in the second half of one run each (in that order on one cluster,
so JIT warm-up favours the last).

## After the engine got faster

CPU-ms per tick at 50 million people, at 58 ms per tick on a busy machine:

| Compute threads | Coordinators | Event loops | Checkpoint and disk threads | JIT compiler |
|--:|--:|--:|--:|--:|
| 644 | 62 | 59 | 41 | 28 |

- **Per-batch work was a wrong suspect.** With 16,000 batches per worker and tick, hashing them takes 0.4% of the compute
  threads' time, and assembling and checksumming records 0.2%. Packing and unpacking frames is 7% of the event loop.
- **Polls were 15% of the event loop,** a third of it in tree searches for evictable records. Log entries now link to
  their predecessors. The gain alone is below the noise.
- **The driver disturbed the run.** It polled the run's status 66 times a second, and each poll is a linearizable read. At
  the CLI's rate of 10 the coordinators' time fell from 107 CPU-ms per tick (with a profiler attached for 8 s) to 69.
- With 32 local workers of 8 shards, the event loop's profile is flat: 32% system calls, 11% decoding, 7% polls, 5%
  inboxes. The cost follows the number of messages, so log records now leave together with a tick's frames.
