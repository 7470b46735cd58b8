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
From then until the next release, no peer waits for it.
