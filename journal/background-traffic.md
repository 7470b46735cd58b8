# When logs and checkpoints are sent

## Problem

In the main job a worker sends 150 KB of log records per tick. They left every 100 ms in one burst of about 1 MB, which
occupies a link of 150 MB/s for 7 ms and the tunnel for 20 ms of CPU time. With 32 workers whose timers are unrelated, several
are in such a burst during every tick, and the slowest worker sets the tick. A checkpoint, 400 KB, is a smaller burst of the
same kind. Message priorities do not help, because the bytes have already left the process.

## Options

| Option | Verdict |
|---|---|
| All workers send in the same tick | Tried earlier without a gain; see `barrier-tail.md` |
| Every shard sends in every tick | Not built: 16 more packets per worker and tick, at 0.1 ms each, and a verification per tick |
| **The shards of a worker take turns** | Chosen. The packets are the same, but each tick carries about one shard's records |

Records and the chunks of small checkpoints also wait until the worker has passed on its frames, as a sender and as a relay.
From then until the next release, no peer waits for it. A tick carries one chunk at most. A timer of 40 ms guarantees
a minimum rate, and nothing waits if the file is above 4 MiB or the shard's log is over half full.

## Result

The gain was not measured alone. A local cluster has no such network, and on real machines the change arrived together with
engine changes. Locally the median commit gap without faults stayed at 74 to 76 ms.

## What was left

| Candidate | Size, per worker and tick of the main job | Verdict |
|---|---|---|
| Shard numbers and addresses in frames | About 4 KB of 310, or 0.1 ms of CPU time | Not built |
| Batch sizes and globals in log records | About 3 KB | Not built; it needs a second record format |
| Frames sent to a follower, which passes them to the primary | Saves 50 KB, adds 29 packets: about 1 ms against 3 | Not built |

These are estimates from 20 ms of CPU time per MB and 0.1 ms per packet.

## Output parts

`realistic` writes about 70 KB of rows per shard and tick, and two more copies of them are 1.1 MB per worker and tick. One part
of 13.7 MB shrank to 28% with deflate at level 1 (11 ns per byte), to 38% with Huffman coding alone (12 ns), to 37% with LZ4 and
to 28% with Zstandard. Sending a byte twice costs about 40 ns, so parts now use the JDK's gzip. The effect on the tick time was not
measured alone. Most of that ratio came from [a defect of the row format](realistic-on-a-cluster.md#a-second-trace-sealing-falls-behind).

## Measured alone

Later, turns and the deferral of chunks gained nothing by themselves and were deleted in 17485fb. Deferring records gains 3%. See
[worker-overhead.md](worker-overhead.md).
