# Reference engine

**Problem.** The reference must be simple enough to trust, and must check 20,000 ticks of 50 million people within an
hour on 32 cores: 180 ms, or 5.8 CPU-seconds, per tick.

**Design.** One array per field over all vertices. Every tick scans every timer, adds each signal to its recipient with
an atomic operation, and calls the model. Threads divide the loops and own nothing. It was written from the API's
Javadoc. Edges are read from the mapped graph files. The target of a cut edge is resolved from its user id, so the
receiver-side index that the sharded engine uses is checked, not trusted. A private copy of the adjacency was rejected
without being built: it needs 48 GB at 400 million people.

## Measurements

`endemic` on `regional`, 50 million people, 91 million signals per tick, 25 ticks on 16 cores of a 32-core AMD EPYC
virtual machine. Other jobs kept the load average at 25 to 70, so CPU time is the more reliable column. Each row adds one
change and is a single run. All gave the same digest.

| Change | ms per tick | CPU-seconds per tick |
|---|--:|--:|
| First version: full digest in every tick, one wake test per vertex | 590 | 7.9 |
| Digest updated per write, and checked in full every 100 ticks | 429 | 5.6 |
| One loop per wake condition, then branch-free compaction | 326 | 4.6 |
| Drop `wakingOnly` signals before the atomic add | 333 | 4.4 |
| Read ahead the rows of 64 senders (profiler on) | 271 | 3.9 |
| Transparent huge pages | 246 | 3.5 |
| Keep signals in transit until the next tick, which forks require | 279 | 3.9 |
| One edge list per 64 senders (`NeighborList`; profiler on) | 247 | 3.6 |

The last two were then timed alternately, under heavier load: 352, 397 and 383 ms (5.0, 4.8 and 4.9 CPU-seconds) against
302, 785 and 312 ms (4.3, 4.7 and 4.5). Directly afterwards, the hand-written Java kernel took 94 ms on `uniform`, twice
its 46 ms on an idle allocation. The engine was not timed on 32 idle cores.

### The event method

Its plain definition examines every edge of every contagious person in every tick. For the first 60 ticks of the main job, with its start, the process took 593 and 583 CPU seconds, and 428 after three changes.
They were not timed separately; the shares are from the first profile.

| Change | Share before |
|---|--:|
| One test of 8 leading bytes, instead of two draws per edge | 16% |
| The targets of per-edge signals are resolved in blocks of 64 at delivery, and only up to the edge that is needed | 17% |
| No `new long[a][b]` per vertex, which the JVM allocates in its runtime | 14% |

## Wrong guesses

- Atomic adds looked like the main cost: the first profile put 24% there. Removing two thirds of them gained 4%. The
  time was the cache miss on the recipient, and it moved to the load of the wake flag. A racy plain increment, tried as
  a bound, gave 207 ms and a wrong digest. Per-thread ownership with queues would thus gain at most a sixth, and would
  turn the reference into a second sharded engine.
- One bit per wake flag, instead of one byte, should have kept the flags in the cache. Timed alternately, bytes took 226,
  259 and 201 ms, and bits 237, 169 and 271 ms. Any gain is below the noise, so the simpler bytes stay.
- A full digest per tick was estimated at 0.4 CPU-seconds. With five fields it cost 2.3.
- Delivering at the end of the sending tick was simpler, but wrong for forks, which apply their own edge function and
  wake flags to the parent's signals.

Uncombined signals are linked lists that are sorted when read, and were not tuned: `examples/realistic.toml` at 1 million
people takes 0.55 CPU-seconds per tick, and `endemic` on a weighted graph of 50 million takes 15 to 20.

A graph of 1.12 billion undirected edges, whose 2.24 billion directions exceed 2^31, ran with every vertex sending and
counted exactly 2,240,000,000 signals per tick.
