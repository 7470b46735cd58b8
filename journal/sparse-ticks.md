# A tick's cost per shard and per pair of shards

## Problem

With 100,000 people on 4 workers, a tick of 0.3.0 took 3, 70 and 484 ms at 16, 1,024 and 4,096 shards, and wrote up to 45 MB. Batch sets,
frames, inboxes, manifests, frontiers and log records each had an entry for every pair of shards. At 4,096 shards, one paused worker made the
healthy ones count as failed. The goal was 50 ms and 2 MB.

## Representations

| Structure | Now | Rejected |
|---|---|---|
| `BatchSet` | The peers that have a batch, and their offsets. Snapshots keep dense offsets | |
| Manifests, frontiers, the sources of a log record | `ShardSet`: a list or a bitmap, whichever is shorter, which stays encoded | Only a count per manifest: a worker could not name the missing sources, so a fetch or a rerouting would ask every peer. Only lists: by calculation, several times the bytes at the main job's density |
| Frames | Grouped by source; one pass over the outboxes fills all of them | A pass per peer, which costs each worker the batches of the whole cluster |
| Inbox | Appended in order of arrival, and ordered by its manifest in the task | |
| The engine's loops over destinations | Only the shards to which an edge leads | A bit per touched destination, which adds a store to the loop over cut edges |

## Fixed costs

Sparse structures alone left the run at 4,096 shards overloaded: 3.8 s per tick on 4 cores, with false failures. The profiles showed work that
is repeated per interval or per event, and visits every shard:

| Cause | Change |
|---|---|
| A poll every 30 to 50 ms, each answered for 3,072 replicas; plans and commits likewise | `ProtocolSettings.scaleForRun` multiplies those intervals and the failure timeouts by the square root of shards / 256. Polls that have queued up get one answer |
| Each message of log records scanned all subscriptions: 20% of a worker's event loop | Only the changed logs are visited |
| Each finished checkpoint scanned all shards: 21% | One scan per poll |
| Each checkpoint offer sorted all queued downloads, and compared each with all others: 68% after a takeover | An offer touches only the started downloads. **This ended the false failures** |
| Each task's callback woke the event loop | `CallbackBatcher` delays it by up to 2 ms while another short task of the tick is queued. Unlike the [groups of 0.2.0](tick-tasks.md#size), it cannot deadlock |
| Tree maps and boxed keys per shard and tick; a replay task for the first record of a message and another for the rest; an early task for a tick of 30 µs | Lists and primitive maps; one replay task; no early task below 100 µs |
| Decoding took a fifth of the coordinator's event loop | Integers bypass their codecs' indirect calls |

## Measurements

All processes shared one machine of 32 cores whose load average was between 20 and 200, so CPU times vary by a factor of two between
equal runs. None of this was measured on separate machines.

`endemic`, 100,000 people in 4,096 shards, 4 workers and a coordinator, default verification; one run each:

| Method | Cores | Awake shards | ms per tick | MB written per tick | Workers' CPU ms | Coordinator's CPU ms |
|---|--:|--:|--:|--:|--:|--:|
| `event` | 16 | 2,417 | 34 | 0.97 | 194 | 27 |
| `per_tick` | 4, saturated | 3,999 | 136 | 2.09 | 455 | 63 |

So `event` meets the goal, and `per_tick` misses it on 4 cores; it was not measured on more. With `per_tick` on 4 cores, a pause of 30 s caused
six false failures in each of two runs before the change to the downloads, and none in one run after it. Commits still stopped for 8.4 s.

`endemic` with the event method in 256 shards, 3 workers on 4 cores; CPU ms per tick of the workers' event loops. Each row adds one change:

| Change | 5 million people, one run | 2 million, three alternations |
|---|--:|---|
| Before | 18.8 | 34.5, 30.7, 13.9 |
| Sparse structures | 16.3 | 22.3, 13.1, 16.0 |
| Batched callbacks | | 17.2, 16.9, 12.1 |
| Lists, one replay task, one answer to polls | | 16.1, 28.3, 8.7 |
| Integers in the codec | 11.7 | 12.7, 10.2, 10.2 |

The last row is below the first in every alternation, but **the noise exceeds the gain of any single change**. The second row of the alternations
also has a newer kernel. Of bytes, the sparse structures alone saved a third: 0.35 MB written instead of 0.52, and 0.31 MB sent instead of 0.45.

With 8 workers per machine, the run used one worker of each machine, as with one. The times were not comparable, because the machine's load
rose from 32 to 190 between the two runs. The goal of 1.15 times is unmeasured.

## Wrong guesses

- That the cost per batch dominates at 256 shards. Packing and unpacking frames was 9% of the event loop; the rest is a flat profile of cache
  misses per shard and task.
- That scaled timeouts would end the false failures. No timeout covers a handler whose time is cubic.
- That the simulation would reach 4,096 shards once the protocol did. Its disk copies a directory at each sync, and the replication of a graph
  rescans all of its blobs, so the upload did not finish in ten minutes. 1,024 shards take about two; the test uses 512.

## A bug that the new timing exposed

A primary that was demoted while its tick was queued behind blocked threads kept that task there, because only replays moved to other threads.
The tick before a blocked one then had no second execution, and was never committed. Seed 9 of `BlockedTickTest` found it. Tick work now
also moves if the log has its tick.
