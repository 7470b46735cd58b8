# Where signals are logged

## Problem

A lost shard must replay alone. It needs every batch that it consumed since its checkpoint. The starting design logged
each shard's outbox at that shard's replicas.

## What was built

Destination logging is the product. The other designs are `LogDesignBenchmark` in commit 5280582, which the next commit
reverts. It runs the main job (50 million people, `regional`, 256 shards) on the real engine and records 60 ticks from
tick 200 on. It writes them in each design, as real `LogRecord`s, to one file for each of 32 simulated workers. It then
restores eight shards one at a time, replays the 60 ticks from those files and checks every digest.

It has no network, replication, fsync or truncation, and reads come from the page cache, all of which favours the
sender-side designs. It derives the lists of broadcasting vertices from the batches, untimed, and supports one signal
type without a payload. Times are thread CPU time in three alternating rounds on a busy machine.

One tick has 61,582 batches with 2.3 MB: the median is 5 bytes, the 90th percentile 48 and the largest 2,382.

## Placement

| Log | Bytes per worker and tick, one copy | Encoding, ms | One replay reads | Building inboxes, ms | Whole replay, ms |
|---|--:|---|---|---|---|
| **Inbox at the destination** | 75,564 | 0.19, 0.17, 0.16 | 60 records, 0.5 MB, one disk | 5.9, 2.7, 1.4 | 139, 130, 105 |
| Outbox at the sender | 75,564 | 0.12, 0.13, 0.09 | 14,336 ranges, 0.5 MB, 32 disks | 41, 41, 39 | 164, 185, 146 |
| Each broadcast once, at the sender | 29,104 | 0.16, 0.20, 0.14 | 15,360 records, 56 MB, 32 disks | 6,885, 6,676, 6,552 | 7,025, 6,808, 6,680 |

Sender logs save no bytes and make a replay a third longer. They also put every machine, including paused ones, into a
takeover, and tie truncation to the oldest checkpoint of all shards.

Logging each broadcast once saves 93 KB of a worker's 223 KB of batch and log traffic per tick. At the test network's
10 ms of CPU per MB that is 0.9 ms, under 2% of a worker's CPU time. But a replay must look up the row of every vertex
that changed anywhere: 50 times the CPU time, or 0.2 s more per takeover if it were spread perfectly over 32 machines.
The standard fault load has a takeover every 300 ticks, in which the saving is 0.14 s of wall time.

## Compression

| Codec | Log bytes | Encoding with compression, ms | Building a replay's inboxes, ms | Frame bytes | Compressing and expanding frames, ms |
|---|--:|---|---|--:|---|
| **None** | 75,564 | 0.19, 0.17, 0.16 | 5.9, 2.7, 1.4 | 71,628 | |
| LZ4 | 75,275 | 0.24, 0.18, 0.18 | 3.1, 1.3, 1.4 | 71,510 | 0.10, 0.09, 0.07 |
| Zstandard, level 1 | 64,399 | 0.39, 0.30, 0.32 | 5.2, 2.3, 3.2 | 62,045 | 0.47, 0.48, 0.39 |
| Deflate, Huffman only | 64,379 | 1.07, 1.13, 0.99 | 7.8, 6.1, 4.5 | 61,459 | 1.73, 1.72, 1.54 |

Batches are gaps between random indexes, so they have no repetitions and only entropy coding gains anything. For frames
Zstandard spends 0.45 ms to save 0.1 ms of network CPU. For logs it spends 0.17 ms to save 0.22, which does not justify
a native library. Nothing is compressed. The compression that did pay is in the engine: sending only the starts and
stops of repeating broadcasts.

## What follows from destination logging

- The batches of the committed tick C are in no log until C+1 is executed. Executors keep their outboxes from C on, a
  replay regenerates them, and a checkpoint stores its last outbox.
- A hub's uncombined inbox is one large record on one machine, where sender logging would spread it.
