# The event kernel

## Problem

The prototype of the [event method](event-method.md) is five times as fast as `per_tick` on `endemic`. It has contiguous ids, fixed limits, its own copy of the graph in canonical order,
one digest field, and no captures, forks or model calls. The product needs all of those, and the rules of rare events should stay written once. The target was 0.22 of `per_tick`'s CPU time.

## Options

| Option | Verdict |
|---|---|
| The sampler behind `BlockProgram` | The engine without any signal costs more than the whole prototype. Not built |
| A second executor with its own state, captures and checks | Testing, tracing, vaccination and demography would be written twice, or it would run only plain scenarios. Not built |
| A kernel on the general columns, with tables for the plain changes and the model for the rest | Built first. It runs every scenario, and reached 0.6 |
| **The same, and a packed write-back copy of three columns while a shard is busy** | Chosen. The columns remain the only stored form, and a shard can leave the packed form in any tick |

## What each step gained

Steady state of `endemic` on 48 shards of 195,000 people, with a verification in every fourth tick. The machines were shared and their speed drifted by a factor of two, so
kernel and prototype took turns of 21 ticks in one JVM. The unit is the time of the prototype's `event` variant, which draws per edge as the method does. `per_tick` is 4.6 of it.
Each figure is the mean of two rounds in one process, and every step has the same digests.

| Step | Machine | Time |
|---|---|--:|
| First kernel: scalar passes over columns | Zen 4 | 3.6 |
| Candidates decided in loops that C2 vectorizes; deferred page checksums | Zen 4, not interleaved | 3.1 |
| The same | Xeon, not interleaved | 3.1 |
| [Vector API](vector-api.md) for checksums, digest, timer scan and sampler; local attempts decided in the next tick | Xeon | 2.58 |
| One packed word per person | Xeon | 2.06 |
| A cached count of leading cut edges; local edges resolved with vectors | Xeon | 1.89 |

## Ids that interleave

With imported ids, local and cut edges alternate in canonical order. Searching each attempt's rank took three dependent cache misses per probe, and the kernel was as slow as `per_tick`:
12.7 against 12.1 ns per person, on 16 shards with random 63-bit ids. The cut edges of a block's rows are now located together, so the misses overlap, and a mask of the first 63 ranks is cached per person. That gave 6.7 ns in ticks
150 to 250, while the cache fills, and 4.4 in ticks 500 to 800. Each is one run. Later ranks are still searched, which is a tenth of that time.

## High rates

An attempt costs about 45 ns from its draw to its recipient, whereas `per_tick` visits an edge only when a period starts or stops. With p = 0.1 and a contagious period of 14 ticks, an outbreak sent 1.1 attempts per person
and tick, and the kernel took 93 ns per person against 30. Half of that is the calendar's budget, which makes it enumerate windows again. Attempts on people who cannot be susceptible by then could skip the calendar, but they must still be drawn and counted; the estimated gain on `endemic` is 3%.

A calendar without a limit bounds what fewer enumerations could gain. On 24 shards, under load, one run each: 123 to 100 CPU ms per tick for the outbreak that peaks at 60%, where `per_tick` took 90,
and 343 to 268 for p = 0.1, where it took 112. So no budget makes the kernel the faster method there: an attempt that is drawn only once still took 60 to 68 ns.

## What failed

- **A wrong guess:** I estimated 2 ns per person for scalar passes over columns, from their instructions, and measured 6. A shared core retires about 5 instructions per ns, not 10, and
  C2 unrolls a loop with a byte or char store 32 times and then spills its addresses to vector registers. The column path had about 45 passes per change, at about 1 ns each.
- Blocks of 256 rows instead of 1,024, to stay in the first-level cache: 2.74 against 2.58.
- `-XX:-UseSuperWord -XX:LoopMaxUnroll=4`, to stop those spills: 2.71. The scatter loops gained 25%, and the vectorized ones lost more.
- Loading each sender's row in the sampler's hashing loop, so that the misses overlap with arithmetic: that loop rose from 0.08 to 0.35, and the gather of targets fell only from 0.14 to 0.10. A long loop body keeps
  fewer misses in flight than a minimal one.
- A second wrong guess was that `vpmullq` is slow on this Xeon. Three 64-bit mixes take 1.8 ns per element with AVX-512, 4.5 with AVX2 and 5.5 without vectors; 32-bit multiplications were several times slower.

## Not built

| Idea | Estimated gain | Why not |
|---|--:|---|
| Rows in canonical order with 4 bytes per edge, as in the prototype | 0.2 | 120 bytes per person beside the graph, or a graph format that slows `per_tick` |
| State, episode and exit tick as one digest field | 0.05 | An export would no longer show the fields that the digest covers |
| No `contagious_since`, by drawing the dwell time again | 0.1 | It fails for terminal states, for strata of the current age and in forks, so the field would be set for some people only |
| Draws in 32-bit lanes | 0.15 | Too few bits for the hazards of hourly ticks |
| Verifying the words in the scan | 0.07 | A worker verifies after the late changes, which follow the scan |

## Against release 0.3.0

[The alternated figures](../docs/engine.md#test-and-measure) miss every target except that for weights: `endemic` 0.48 against 0.22, `realistic` 0.57 against 0.18, `covid` 0.50 against 0.33, and 0.42 to 1.19 against 0.5 for the others.
That machine had only AVX2, where a 64-bit mix costs 2.5 times as much as with AVX-512. On the Xeon, the interleaved ratios above give 0.41 for `endemic`. Each build repeated its own digests; those runs were not compared with the reference engine.

The first tick after a restore took 22 to 25 ms per shard there, against 4 to 5. After twelve restores on the Xeon it took 3.6 ms, so the cause is probably code that a packed shard had not compiled.

[A whole local cluster](../docs/engine.md#test-and-measure) misses its targets too: `endemic` 0.64 against 0.33, `realistic` 0.80 against 0.28, `covid` 0.91 against 0.45, and the outbreak 1.38 where it should be no slower. Its
peak memory is 1.5 times that of 0.3.0. Those runs had 12.5 million people; at 50 million, two runs of 0.3.0 exceeded the benchmark's timeout, and the attempt was not repeated. On real machines the main job's ratio is 0.65.
Reserves probably explain the memory and a third of the CPU time, but no run was made without them.

`covid` takes 2,500 ms there, where three executions by the engine alone would take about 700, and 0.3.0 has the same excess. The suspect is the check of the state and the graph copy that precedes
each term of a selection. It has not been profiled.

## What remains

Of 1.89: changes and digest 0.40, the graph 0.39, the sampler 0.30, the calendar 0.22, the scan 0.17, verification 0.13, batches 0.11, the rest 0.17. About 0.7 of it is cache
misses, in which a core of these machines gets a line per 7 to 12 ns.
