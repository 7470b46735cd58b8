# The order and size of a worker's tasks

## Problem

Each shard has two tasks per tick: the early work, and the rest once its inbox is complete. They started in the order of the
shard numbers, so the largest shard could be last and leave the other core idle. With 64 small shards per worker, the event
loop woke for nearly every task.

## Order

Tasks start in descending order of the shard's last tick time. One queue serves both kinds, so a core that has no early work
left takes released ticks, and an odd shard count leaves it idle only for the shortest late task.

The first version kept the queue first-in, first-out, on the reasoning that all tasks of a tick must finish anyway. That
overlooked a worker that lags: its last shard becomes ready after the others have executed, and then waited behind their early
work for the *next* tick. This hit exactly the worker that the barrier waits for. A free thread now takes the earliest tick.

A third task delivers the batches that have arrived, once there are three quarters as many as in the shard's last tick. It is
skipped if the tick is already released, or shorter than 0.7 ms. A checkpoint's capture undoes early work, so it waits for the
gap between a tick and the next early task.

Main job with pauses on 32 machines, one run each; the second also has the changes of `takeover-time.md`:

| ms per tick | 9051c80 | 2ef62b9: earliest tick first, third task |
|---|--:|--:|
| Early and late task time of a worker, mean | 14.3, 10.9 | 20.3, 7.0 |
| From a complete inbox to the report, median worker | 6.0 | 4.2 |
| The same, last worker | 15.0 | 15.4 |
| Tick without a new primary, mean | 27.1 | 27.9 |

The median worker gained and the tick did not. The last worker's tasks take 1.7 times as long as the mean worker's in that
tick, so it has no idle time into which work could move. The third task was therefore deleted (`early-work.md`).

## Size

Tasks that became ready together were grouped (until 8c1ccae) up to 1 ms. One million people in 256 shards on four local workers, two
alternating runs on a busy machine, per tick:

| | Event-loop wake-ups | Event-loop CPU ms | Wall ms |
|---|---|---|---|
| Single tasks | 180, 163 | 14.2, 13.9 | 12.3, 12.4 |
| Groups, and the log timing of `background-traffic.md` | 52, 54 | 14.6, 14.5 | 13.0, 13.8 |

We expected the wake-ups to be the event loop's cost, and they were not. Its profile is flat and bound by cache misses:
packing and unpacking frames 15%, the kernel 18%, no other item above 5%. The groups stayed in 0.2.0 for machines whose cores
are all busy, where each wake-up preempts a task; no gain was ever measured.

They also deadlocked a jar's run. A group's callbacks ran after its last task, a task's heap reservation is released by its
callback, and a later task of the group waited for that heap. Groups form after short ticks, which is what precedes a burst of
signals. They are deleted.

Table lookups for the CRC32C of batches of up to 8 bytes (2f95907) took 17 ns per batch against the JDK's 24, and were reverted.
In the main job, hashing batches is 0.6% of the compute threads' time, and assembling records 0.8%.

## 256 shards against 16

One million people, three alternating runs on a machine with a load of 74 to 119 on 32 cores, per tick:

| Shards | Wall ms | Compute CPU ms | Event-loop CPU ms | Disk CPU ms |
|--:|---|---|---|---|
| 256 | 20.7, 15.0, 13.6 | 28.0, 23.9, 26.4 | 15.9, 12.5, 14.1 | 4.7, 3.1, 2.7 |
| 16 | 9.0, 6.9, 8.6 | 9.9, 9.1, 10.1 | 4.5, 4.3, 4.6 | 0.5, 0.4, 0.4 |

The goal of 1.5 times is missed. The executors alone need 2.7 times the CPU time.

`TickTasks` was later merged into the fair queue; see [deprioritized-runs.md](deprioritized-runs.md#fewer-mechanisms).
