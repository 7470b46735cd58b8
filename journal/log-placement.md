# Where signals are logged

## Problem

A lost shard must replay alone. It needs every batch that it consumed since its checkpoint. The starting design logged
each shard's outbox at that shard's replicas.

## Options

Sizes are for the main job: 256 shards, about 28,000 cross-shard signals per shard and tick, checkpoints about 70 ticks
apart. They are arithmetic, not measurements; only the last option was built.

| Option | Log bytes | A takeover of 8 shards reads | Truncation depends on |
|---|---|---|---|
| Outbox at the sender's replicas | each batch, three times | 8 x 255 x 70 = 143,000 ranges of about 140 bytes, from the disks of all 31 other machines | the oldest checkpoint of all 256 shards |
| Each broadcast once, at the sender's replicas | about a third of that | every shard's whole log (about 210 MB), from which the senders derive the batches again | the same |
| Inbox at the destination's replicas | each batch, three times | 8 x 70 records from the local disk | the shard's own checkpoint |

## Decision

Destination logging. The takeover budget is 300 ms, and the sender-side options put a scattered read on every machine
into it, including machines that are paused at that moment. They also need leases, registered checkpoints and a
cluster-wide truncation rule; here a replica is self-contained.

Logging each broadcast once would cut replication traffic to about a third. It remains the option to try if replication
becomes the largest term of a tick.

## What follows from it

- The batches of the committed tick C are in no log until C+1 is executed. Executors keep their outboxes from C on, a
  replay regenerates them, and a checkpoint stores its last outbox.
- A hub's uncombined inbox is one large record on one machine, where sender logging would spread it.
