# Batches and captures

Every batch byte is replicated and logged, and a capture is on the path of every takeover, so both must be small.

## Batches

| `endemic`, uniform, 50 million | Bytes per tick | Per cut signal |
|---|--:|--:|
| Every broadcast in every tick, as a gap between boundary indexes | 7.38 MB | 1.01 |
| Starts and stops of repeating broadcasts (92d9e3e) | 2.67 MB | 0.37 |

The second form did not change the engine's CPU time measurably. Its cost is state at the receiver: the repeating
groups are part of its capture and keep it awake. A bitmap would take about 15 MB at this prevalence, so it is chosen per
batch only when more than an eighth of a boundary list is named.

As first written, the last stop was itself a batch, so it woke a receiver that had no signal. The engine's tests missed
that, since the digests were right; the cluster's test of sleeping shards found it. The figures predate the fix.

A sender does not know the local index of a remote hub. It therefore combines the broadcasts whose lists of remote
targets are identical, and addresses the result to one of their boundary entries. On `hub` a sending tick falls from
47.6 MB to 7.8 MB. The classes are found on first use, because the search would otherwise delay every takeover. Types
with an edge function are not combined: a fork applies its own function to signals in transit, so evaluating some of
them at the sender would make results depend on the sharding.

## Captures

The first format applied LZ4 to raw columns. Pages are now bit-packed first, so an unused field takes one byte per page.
An `endemic` shard of 195,000 vertices gives 371 KB. On a loaded machine the median of 64 captures took 11 ms, and
creating and restoring an executor 15 ms; the first of each in a JVM took 193 and 124 ms. Scanning the graph file added
25 to 40 ms, so executors instead check each index where they use it.

Copying a page on its first write would double a large state when a tenth of the vertices change in every tick. After
16 MB of copies, pages get undo logs instead, which become copies at half the size of a page. I did not measure this on
a 3 GB shard. A model that rewrites all of its state while a capture is open still doubles it, since a tick never waits.

## A bug that the tests found

`prepareNextTick` stored the triggers for the edge function. If the shard then slept and a batch woke it later, the
function saw the old ones. Only the comparison of a run that prepares and restores at random with one that does not
showed it, for one of 25 seeds.
