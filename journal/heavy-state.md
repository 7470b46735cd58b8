# Heavy state and hubs

Unless a section says otherwise, the figures come from 32 virtual machines of 2 cores with tunnelled networking;
[measurements-0.1.0-heavy.md](measurements-0.1.0-heavy.md) has the method and the workloads (a) and (b).

## Problem

A paused worker stops every tick. The run can wait, replay the worker's shards elsewhere from checkpoint and log, or
promote executors that already follow them. Frequent checkpoints shorten the replay, but slow the ticks.

## Waiting, replaying or a hot standby

Longest commit gap at a client; each figure is one pause. An instrumented build forced the options that the engine would
not choose.

| State | Waiting | Checkpoint and log | Hot standby |
|---|--:|--:|--:|
| Light: `endemic`, 50M people, pauses of 10 s | 10.01 s | 0.38, 0.53 s | 0.35, 0.49 s |
| (a), 100 MB, pauses of 30 s | The pause (not run) | 4.7 s | 0.46 s |
| (b), 3 GB, pauses of 30 s | 30.1 s to the next commit | 92 s (a kill; 29,400 ticks replayed) | 0.15, 0.21, 0.30 s |

On light state, detection and the repeated exchange make up the gap, so a standby doubles the work for nothing. On (b),
a replay is slower than waiting out a pause.

**How the engine chooses.** It knows each shard's state size from the model's schema, and each worker's memory.

1. Below 64 MiB, it checkpoints after 250 ms of execution time, or 50 ns per byte of state if that is more, and replays.
2. From 64 MiB, that replay takes seconds. The shard gets a standby on any machine with spare memory, and the run takes
   further machines for it. A primary evicts a standby when memory is short.
3. Without a standby, it cannot tell a pause from a crash, so it both waits and replays. The absent worker keeps its
   executor, and takes the shard back if it returns before the replay ends.

## What a checkpoint costs

We expected capturing and writing to be the cost. It is the network. In one run of (a), six settings alternated every 3 s
on all machines, for 100 to 230 ticks each:

| Traffic per machine | Median tick | p90 |
|---|--:|--:|
| None | 72 ms | 118 ms |
| Writing 16 MB/s | 67 ms | 115 ms |
| Writing 41 MB/s | 76 ms | 132 ms |
| Writing 4 MB/s and downloading 8 MB/s | 84 ms | 150 ms |
| Downloading 16 MB/s in chunks of 128 KiB | 107 ms | 163 ms |
| Downloading 44 MB/s in chunks of 512 KiB | 150 ms | 220 ms |

One budget for both was therefore wrong. Writes keep the whole budget, which also keeps a capture's undo logs small. A
download that only shortens a follower's log gets a sixteenth, rising with the fourth power of the log's size to all of
it at twice the log limit. The price is a third copy that may be minutes old, and twice the log. The standby offsets
that: it checkpoints locally, which halves the downloads, and a takeover does not need the third copy. So the threshold
for standbys fell from 256 MiB to 64 MiB.

On one machine with data directories in memory, the same code had shown a p99 ratio of 1.00 at the full budget, and 1.64
without a budget (8 shards of 100 MB). That set-up cannot show the cost of the network.

The p99 of (a) without repairs is a weak test. It was measured while migrations still stalled ticks for 200 ms
([migration-stall.md](migration-stall.md)), often enough to set the p99 with and without checkpoints; the median shows that
checkpoints cost 15 to 21% while they run. In (b), captures stay open while the traffic is off, so its baseline includes
the write barrier; the 30 s before the first checkpoint were no faster (p99 65 ms).

[repair-throttle.md](repair-throttle.md) covers the traffic of repairs.

## Whether the logs of (b) are bounded

A run of 39,920 ticks ended with logs that had only grown. That was its length, not a defect: a replica reaches its limit
of 750 MB after about 13 minutes, and all replicas of a machine share segment files, so nothing is deleted until the last
of them has a checkpoint. In a run of 79 minutes on 16 machines, the first truncation came after 18 to 27 minutes, at up
to 4.34 GB. That first peak is the highest, because the throttled downloads start late; after minute 30 the median peak
stayed between 2.8 and 2.9 GB. No code was changed for this.

The reference engine needs the whole 48 GB of state in one process. The check therefore used a separate program, written
from the model's definition, that keeps the low 32 bits of each field's digest term: 24 GB, and exact modulo 2^32.

Without any injected fault, workers were suspected seven times in that run, and each resumed with its own executor. One
suspicion, of a worker that its peers could not reach, paused the run for 4 s, since no machine had memory for a second
executor.

## The priority of standbys

| Standbys of (a), while they catch up | Mean tick |
|---|--:|
| On the compute threads, in slices of 4 ms | 203 ms |
| On low-priority threads | 79-82 ms |
| Suspended | 69 ms |

## Defects that the measurements found

| Observation | Cause | Change, and its result |
|---|---|---|
| (b) had no standbys beside 16 idle machines | Only the three replicas were candidates. Once others were, a new standby was removed as surplus in the round that added it | Both fixed; 16 of 16 shards have one |
| 9 migrations of two 3 GB shards in 9 minutes, on one machine | The balancer ignored state size | A move waits until the imbalance has cost as much as the move. In (b), every move went to the standby |
| Snapshots were written and copied at full speed | They are blobs, which had no budget | Paced; 61.1 MB/s at most. Three runs with 1.8 GB of copies per machine now wait 45 s at a snapshot tick |
| After a restart of (a), workers had 2 to 15 shards; gap 132 s | The first to return took all that they held | Wait up to 5 s for the other holders, prefer the former primary, and verify checkpoints after joining. In (b), all 16 shards returned to their workers. (a) took 95 s, but with other checkpoints and cold caches |
| After a restart of (b), most replicas were replaced | Repair began before their holders had answered | Repair waits for a primary and prefers holders. Not measured again on (b) |
| A pause after another worker's death discarded a 3 GB executor | Only one absent worker per shard kept its role | Every absent primary of a heavy shard keeps it. Covered by a unit test only |
| A kill cost 18 s despite spare memory, on one machine | A replaying successor ranked equal to the standby | The most advanced executor is promoted |

A restart remains slow. In (a), 22 s passed until a coordinator had the run and 13 s until it was resumed. The other
60 s were replay: a few shards went to third copies that had no checkpoint yet.

## Hubs

With a combiner, the hub's 5 million signals arrive as at most 256 partial sums, and the delivery tick is no longer than on the
same graph without the hub. Without one, a single thread sorts and reads them, which adds 240 to 450 ms. We guessed that
page faults dominate, since the buffers are freed after each tick. Huge pages did not change the median (601 ms, after
519 to 676 ms), so the guess is unconfirmed. The buffers are still freed, which bounds the memory.

The first fault runs (89 faults, all exact; commit gaps of at most 4.5 s, or 15 s when several workers failed at one tick)
never paused a worker inside the replay of an uncombined hub. The later ones fix the checkpoint interval at 40 ticks and
let exactly one worker claim each crash point, so that one fault provokes a replay and the next falls inside it. 233 of
the 240 planned points fired; the other seven, all in replays, did not. Of the eight pauses in the hub's
replayed delivery, six fell in the collection of the signals, one in their sort and one in the model's reading of them.
