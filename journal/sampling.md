# Sampling transmissions at the sender

Not built. Three prototypes were compared with 0.2.0 before the [block engine](block-api.md) was written. Their code is in
commit 13472cc, under `benchmarks/prototypes/block-kernel`.

| Prototype | Idea | `endemic` | `realistic` | Batches of `endemic` | Digests |
|---|---|--:|--:|--:|---|
| 0.2.0 | A contagious person signals on every edge | 1 | 1 | 2.31 MB | |
| `exact` | The same, with every phase a loop over an array | 0.47 | 0.44 | 7.43 MB | Equal |
| `tick` | The sender draws a Poisson number of attempts in each tick, and sends only those | 0.37 | 0.32 | 0.45 MB | All differ |
| `episode` | It draws them once for its whole contagious period | 0.33 | 0.23 | 0.45 MB | All differ |

The ratios are medians of three alternating rounds of CPU time, with 50 million people in 256 shards. All prototypes fix
the scenario and the widths of ticks and weights, and have no captures or early work, so they are lower bounds. Sampling
through the existing `send` cost four times as much as 0.2.0.

## Why only `exact` was followed

- Sampling changes the result of every published seed, and the meaning of `signals_sent`.
- Most of its gain comes from blocks. With per-vertex updates it would reach an estimated 0.43 to 0.62.
- Two scenarios with one seed share fewer random values. For a hazard that is 2% higher, the paired standard deviation of the
  prevalence rose from 128 to 182 with `tick`, and to 225 with `episode`. The means agreed: |z| was at most 1.44 in 22
  comparisons over 100 seeds.
- A fork's new transmission rate would act one tick later. A long-tailed susceptibility would need a maximum, and a
  probability near 1 a draw per edge after all. `episode` must also withdraw attempts when a period ends early.

The product does not use the batch encoding of `exact`, which names every remote target. It triples the bytes, and stored
runs replay only with the old bytes.
