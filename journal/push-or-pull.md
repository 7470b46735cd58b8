# Push or pull

A push reads only the rows of senders, but each signal is a random read and write of a word and a count. A pull reads every
row, and only reads at random. It needs an undirected graph and combiners that apply directly to the payloads. At first
the engine pulled only if every vertex of the shard sent.

## When to switch

f414c5b also pulls when some vertices are silent: their operands are the identity, and a second pass over the rows counts
the neighbours that send. `signal-audit` on 16 `regional` shards of 195,000 people, both sides forced, ticks in turn in one
JVM on a loaded machine. CPU ms per tick, means of 8 ticks; the digests are equal.

| Edges with a signal | Push | Pull |
|--:|--:|--:|
| 25% | 399 | 583 |
| 50% | 648 | 732 |
| 70% | 754 | 727 |
| 85% | 776 | 799 |
| 95% | 890 | 761 |
| 100% | 858 | 569 |

The two are equal between 70% and 85%, so the engine switches at 80%. Only the last row needs no
counting pass. Each shard decides in each tick from its own signal count, which affects no
batch. `endemic`, at 6%, always pushes.

## The cost of `dense`

The target for the executor was 3 times the kernel's pull. 50 million people, `uniform`, 16 threads on an idle machine, in
turn; ms per tick:

| Before (559e8a4) | After (8ded7e8) | Kernel | Ratio |
|---|---|---|---|
| 1,127, 729, 849 | 622, 515, 489 | 249, 229, 207 | 2.5, 2.2, 2.4 |

On 32 shards, the changes for `endemic` up to 3a3a442 gave 0.69 and 0.74, probably through 0485ad2:
the sorted boundary entries are retained when all vertices send, and
payloads are read from their column instead of being scattered first. Shorter loops for 64-bit sums (8ffc96c) gave another
0.91. The pull is now 45% of the tick and waits for its operands, whose 1.6 MB exceed the second-level cache.
