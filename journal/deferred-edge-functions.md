# Deferred edge functions

The cache described here, and its handling of exceptions, were replaced; see `incremental-signals.md` and
`edge-function-failures.md`.

`realistic` should cost at most twice as much per signal as `endemic`. It cost 4.7 times as much, and 7 times after `endemic`
had become faster. Two thirds of its tick were delivery: for each shard it loaded the rows, weights and layers of 37,000
sources, evaluated the edge function for about 100,000 susceptible recipients and stored those signals. Few of them were ever
read.

## Options

1. **Tune that path.** Not built. Its profile was flat; I estimated a gain of a quarter.
2. **Cache the function's results while the triggers that it read stay the same.** Not built. A weekend closure changes
   twice a week, and each change would evaluate all 355,000 edges again.
3. **Bound the wake probability by the signal count.** Not built. The largest hazard is ten times the mean, so too many
   recipients pass.
4. **Let the model declare a wake probability that does not depend on the tick** (3007548). Chosen. The engine caches it
   per edge in 8 bits, rounded up. In every tick each signal adds its value to its target. A second scan evaluates the
   signals of the vertices whose draw is below that sum, or that something else wakes.

I first meant the declaration to be an upper bound on what the edge function sets. A wrong bound would then have made
results depend on whether the cache is in use, and so on restores. Instead the declared value is the wake probability, in the
reference engine too, and the cache cannot change a result. An edge function that throws for a signal that nobody reads
may now go unnoticed until a replay evaluates it; a wake function that throws is reported for every waking recipient.

The same commit stops sending a broadcast that is restarted with an equal payload, as isolated people do in every tick.
That lowered the batches of `realistic` from 500 KB to 322 KB on 16 shards.

## Measurements

Weighted `regional`, 12.5 million people in 64 shards, 16 threads on an idle machine, in turn. CPU ns per signal; the
digests are equal.

| Scenario | Before (559e8a4) | After (8ded7e8) | Median over `endemic` without weights |
|---|---|---|--:|
| `realistic` | 62.0, 39.5, 40.0 | 25.2, 31.6, 27.3 | 4.0 |
| `endemic` with weights | 36.4, 23.5, 27.9 | 18.1, 19.7, 17.7 | 2.7 |

The target is missed. The updates of `realistic`, with their branches, infector selection and outputs, alone cost more than
a whole `endemic` tick. The two scans take 17%, filling the cache about 20%, and the selected edges 14%, much of it cache
misses on their payloads and attributes. I had predicted 21 ns. Including the sender's isolation in the probability showed
no gain by itself.
