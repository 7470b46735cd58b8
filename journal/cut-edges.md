# Cut edges at the sender or the receiver

Cut edges carry 8% of `endemic`'s signals but caused about 30% of its time: the sender looks up boundary entries, and the
receiver looks up targets. If the sender expanded its broadcasts, as the kernel does, the receiver would only increment.

2d2044c builds that for signals without a payload, and 7b33d8e reverts it. The sender has a table of remote target indexes
and a cache of its active cut edges, and sends 3 bytes per signal. It must do so in every tick: with starts and stops only,
the receiver would have to keep counts incrementally, which `engine-hot-path.md` rejects.

`endemic` on 32 shards of 195,000 people, 100 ticks in turn in one JVM on a loaded machine; the digests are equal.

| Graph | Expanded at | CPU ms per tick | Batch bytes per tick |
|---|---|--:|--:|
| `regional` | Receiver | 75.2 | 255,000 |
| | Sender | 80.5 | 2,794,000 |
| `uniform` | Receiver | 76.2 | 315,000 |
| | Sender | 78.9 | 2,732,000 |

The receiver wins. The sender does not even save CPU time: sorting and encoding 28,000 signals per shard
costs what the lookups for 8,300 changes do. Its 9 to 11 times the bytes would also be sent, logged and replicated. Sorted
and gap-coded targets might take half of that. The prototype derives remote indexes from consecutive ids; an imported
graph would need them in its files, and a shard could no longer be written without the others.

The one exception remains a hub's fan-in, which the sender combines (`engine-batches-and-captures.md`).
