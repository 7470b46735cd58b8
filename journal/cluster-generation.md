# Generating a graph on the workers

**Problem.** The 400M graph has 58 GB of shard files, more than a client should hold or upload.

**State.** Recording a generation in the commit log would need new commands and their cleanup; not built. A shard is a
pure function of the specification, so all state is soft instead: the client polls any coordinator, which learns from
the workers what exists. Repeated work is harmless, and covers failures and stragglers alike.

**Assignment.** Machines differ threefold in speed, so a free worker gets the next shard, up to twice its even share.
Replication starts when all shards exist, so that placement can even out the totals. A worker that fails before then
costs the regeneration of its shards.

**Wrong guess: 1 GB of heap per shard.** That held for shard 0. The largest shard of 400M `regional` is estimated at 1,511
to 1,576 MiB over seven seeds, and the limit of 60% of a 2 GiB heap refused it. Under G1 it fails with `-Xmx1400m` and
succeeds with `-Xmx1600m` (365 MB of output, 22 to 28 s). A shard that runs alone may now use 81% of the heap.

**Disk.** With copies limited to 32 machines, each would hold 4.5 to 5.4 GB of an 8 GB disk before a run fetched anything.
The pool now doubles while a machine's share exceeds 2 GiB, which gives a calculated 2.7 GB on 64 machines.
