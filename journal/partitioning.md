# Partitioning

## Problem

A `regional` graph with shuffled ids must reach a cut of at most 12%, balanced in vertices and edges, with the same
result for any row order and thread count. Its regions have a cut of 8%, but differ by 25% in population and 30% in
density, so the largest have about 1.5 times the mean number of edges. About a third of a region's edges are random, so
it has no cheap cut. Balance and cut conflict.

## Design

Multilevel partitioning with size-constrained label propagation for both clustering and refinement, greedy growing on
the coarsest level, and a rebalancer on every level. Each level is a set of memory-mapped files. Moves are chosen in
parallel from frozen labels and applied in node order; 2 and 16 cores produced the same `graph_id`.

Clustering was expected to be the hard part. It was not: two levels reduce 1 million vertices to 4,622 nodes and then to
256, as many as there are regions. The excess cut comes from balancing.

## Each parameter by itself

Cut in percent, one deterministic run each. The first row is the starting point: a fixed capacity of 1.15 times the mean
shard, a size penalty of 0.1 + 1/k for k shards, 5 clustering and 8 refinement rounds.

| Change | regional 1M, k=256 | regional 200K, k=16 | regional 1M, k=4 | uniform 1M, k=16 | SNAP Facebook, k=7 | METIS 4elt, k=16 |
|---|---|---|---|---|---|---|
| None | 11.29 | 10.54 | 9.43 | 8.00 | 14.16 | 2.44 |
| Capacity 1.05 | 15.30 | 17.67 | 14.73 | 8.00 | 20.40 | 2.90 |
| Capacity 1.10 | 12.67 | 11.42 | 11.16 | 8.00 | 18.09 | 2.57 |
| Capacity 1.20 | 10.16 | 9.49 | 8.64 | 8.00 | 9.54 | 2.25 |
| Capacity 1.25 | 9.28 | 8.90 | 8.00 | 8.00 | 6.37 | 2.13 |
| Cluster capacity 1.15 instead of 2 | 11.37 | 10.45 | 9.43 | 8.00 | 13.91 | 2.44 |
| Penalty without 0.1 | 12.03 | 10.82 | 9.28 | 8.00 | 13.57 | 2.28 |
| Penalty without 1/k | 11.30 | 10.54 | 12.59 | 8.00 | 12.39 | 2.29 |
| No random tie-breaking | 11.70 | 11.01 | 9.33 | 8.00 | 12.66 | 2.53 |
| 2 clustering rounds | 11.20 | 10.31 | 9.61 | 8.00 | 13.91 | 2.23 |
| No refinement | 11.47 | 10.57 | 14.03 | 27.31 | 14.30 | 3.34 |

Two clustering rounds are as good as five here. Five remain because two were not tried at 50 million vertices.

## Decisions

**The capacity follows the graph.** It is the lowest value in 1.10..1.30 at which the initial partition exceeds it by at
most 0.035 of a mean shard, on average. A threshold of 0.025 gave a cut of 9.5% at 1.24 on 256 regions (1M vertices); 0.035 gives 9.9%
at 1.20 (5M vertices) and 10.7% at 1.20 (50M).

**The penalty is 0.1 + 0.25/k.** With 1/k, clusters stop growing before they cover a region when shards are few. The worst
cut over 24 graphs with 2 to 6 regions was 13.7% with 1/k, 11.9% with 0.5/k and 10.3% with 0.25/k.

**A column is the first contraction.** `--partition-by` contracts equal values and runs the same algorithm, so small
groups such as households are packed with their neighbors, and oversized ones are divided by their edges.

## Limits

- More shards than regions split every region: 16 regions in 32 shards have a cut of 28%.
- Refinement makes no uphill moves. On the 4elt mesh in 16 shards the cut is 2.58%, and `gpmetis -ufactor=100` has 2.16%.
- A random graph without communities (15M edges, k=256) takes 10 s to partition, with a cut of 89%.
- A star with 5 million leaves takes 3 s. Its hub's shard has half of all edge endpoints.
