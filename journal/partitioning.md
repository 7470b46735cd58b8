# Partitioning

## Problem

A `regional` graph with shuffled ids must reach a cut of at most 12%, balanced in vertices and edges, with the same
result for any row order and thread count. Its regions have a cut of 8%, but differ by 25% in population and 30% in
density, so the largest have about 1.5 times the mean number of edges. About a third of a region's edges are random, so
it has no cheap cut. Balance and cut conflict.

## The first design, in 0.1.0 and 0.2.0

Multilevel partitioning with size-constrained label propagation for both clustering and refinement, greedy growing on
the coarsest level, and a rebalancer on every level. Each level is a set of memory-mapped files. Moves are chosen in
parallel from frozen labels and applied in node order; 2 and 16 cores produced the same `graph_id`.

Clustering was expected to be the hard part. It was not: two levels reduce 1 million vertices to 4,622 nodes and then to
256, as many as there are regions. The excess cut comes from balancing.

### Each parameter by itself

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

### Decisions

**The capacity follows the graph.** It is the lowest value in 1.10..1.30 at which the initial partition exceeds it by at
most 0.035 of a mean shard, on average. A threshold of 0.025 gave a cut of 9.5% at 1.24 on 256 regions (1M vertices); 0.035 gives 9.9%
at 1.20 (5M vertices) and 10.7% at 1.20 (50M).

**The penalty is 0.1 + 0.25/k.** With 1/k, clusters stop growing before they cover a region when shards are few. The worst
cut over 24 graphs with 2 to 6 regions was 13.7% with 1/k, 11.9% with 0.5/k and 10.3% with 0.25/k.

**A column is the first contraction.** `--partition-by` contracts equal values and runs the same algorithm, so small
groups such as households are packed with their neighbors, and oversized ones are divided by their edges.

### Limits

- More shards than regions split every region: 16 regions in 32 shards have a cut of 28%.
- Refinement makes no uphill moves. On the 4elt mesh in 16 shards the cut is 2.58%, and `gpmetis -ufactor=100` has 2.16%.
- A random graph without communities (15M edges, k=256) takes 10 s to partition, with a cut of 89%.
- A star with 5 million leaves takes 3 s. Its hub's shard has half of all edge endpoints.

## The second design: fixed limits and local search

A user saw 35 of 256 shards empty and one at 2.1 times the mean with `--partition-by`, and a cut of 11.8% on 25 million
people whose communities cut 8%. The targets: no empty shard, at most 1.15 times the mean, and 1.1 times METIS's cut.

The first design already beat METIS on communities, but with shards of up to 1.30. It lost on meshes, and it left shards
empty without `--partition-by` too: nothing stopped refinement from draining one.

- **Fixed limits**: 1.15 in vertices and in edges, and at least 0.5 in their average. An upper limit alone permits 33
  empty shards of 256, and one vertex in each would use them only nominally.
- **Local search** after label propagation on every level. It is sequential, with a budget in adjacency entries, and
  keeps an upper bound on each node's gain instead of a table: 8 bytes per node, after clustering has released 12.
- **Eight attempts** from the first small level, half of them with clusters of at most an eighth of a shard.
- **Groups split in steps**: those above twice the mean shard; if limits are violated, the largest of each shard
  concerned, with a new hierarchy inside the shards; if they still are, any vertex, without refinement.

### Cut against METIS

METIS 5.2.1, k-way, with two constraints (vertices and degree sum) of 1.15 each: the median of three seeds, or one seed
above a million edges. Generated graphs have random ids. Cuts are in percent; parentheses hold the largest shard of the
first design. That of the second is at most 1.15, except for Facebook in 7 shards (1.151 in edges).

| Graph, used for tuning | Shards | First design | Second design | METIS | Ratio |
|---|--:|--:|--:|--:|--:|
| `regional`, 25M | 256 | 10.17 (1.20) | 11.03 | not run | |
| `regional`, 5M | 256 | 9.94 (1.20) | 10.83 | 17.47 | 0.62 |
| The same | 128 | 8.49 (1.11) | 7.50 | 9.49 | 0.79 |
| `regional`, 1M | 7 | 2.06 (1.09) | 1.82 | 1.90 | 0.96 |
| `regional`, 200K in 16 regions | 32 | 28.20 (1.30) | 31.86 | 35.85 | 0.89 |
| `uniform`, 300K | 16 | 8.00 (1.00) | 8.00 | 8.00 | 1.00 |
| 400 towns of Zipf sizes, 500K | 256 | 43.22 (1.30) | 45.27 | 47.71 | 0.95 |
| Grid, 700² | 64 | 1.42 (1.10) | 1.06 | 1.19 | 0.89 |
| Grid, 70³ | 8 | 2.68 (1.10) | 1.52 | 1.71 | 0.89 |
| Delaunay, 300K | 256 | 3.60 (1.10) | 3.08 | 3.33 | 0.92 |
| Random geometric, 300K | 128 | 1.50 (1.10) | 1.32 | 1.71 | 0.77 |
| Preferential attachment, 200K | 16 | 65.89 (1.10, 1 empty) | 65.59 | 66.86 | 0.98 |
| R-MAT, scale 17 | 32 | 88.85 (1.10, 2 empty) | 88.87 | 88.34 | 1.01 |
| 4elt | 64 | 7.26 (1.11) | 5.68 | 6.00 | 0.95 |
| SNAP Facebook | 7 | 3.85 (1.30) | 12.14 | 17.11 | 0.71 |

**Balance costs cut.** The 8% of `regional` belongs to regions of up to 1.5 times the mean. On the 5M graph the coarsest
level cuts 8.004%, and the rest comes from moving the excess, so the tighter limit adds 0.9 points.

| Set | Cases | Worst ratio |
|---|--:|---|
| Tuning: the graphs above up to 1M, with 1 to 3 shard counts | 26 | 1.006 |
| First validation: Watts-Strogatz, a school, 3D Delaunay, a tree, nearest neighbors, a diluted grid, a strip, a random and a bipartite graph, a grid among isolated vertices, other shard counts | 25 | 2.70, then 1.006 |
| Second validation, after the last change: 3D geometric, small world, small components, spatial power law, a 4D grid, weak communities, a binary tree | 14 | 1.38 |

The 2.70 was the grid among 69% isolated vertices. They ended the coarsening, and growing by the average of both loads
put the grid into too few shards. Clustering isolated nodes and growing by edges gave 0.92.

**The complete binary tree misses the target**: 11 cut edges of 131,070 against 8 in 5 shards, and 115 against 87 in 64.

### Uneven groups

The graph of 400 towns. No shard of the second design is empty or above 1.15.

| Column | Shards | First design: cut, largest, empty, split groups | Second design: cut, split groups |
|---|--:|---|---|
| Town | 16 | 14.4, 1.30, 1, 1 | 16.6, 2 |
| Town | 256 | 43.2, 1.95, 1, 24 | 45.0, 40 |
| 90 geometric values, unrelated to the edges | 256 | 56.8, 1.98, 0, 37 | 52.6, 49 |
| Groups of three | 256 | 48.2, 1.30, 8, 0 | 50.1, 0 |
| Two values, 9 to 1 | 16 | 29.5, 1.60, 0, 1 | 16.4, 2 |

### Each change by itself

The ratio to METIS over the 26 tuning cases, at 2e92c9cb, where the constants are system properties.

| Change | Geometric mean | Worst |
|---|--:|--:|
| None | 0.847 | 1.005 |
| No local search | 0.920 | 1.265 |
| One attempt | 0.857 | 1.005 |
| No attempts with small clusters | 0.848 | 1.005 |
| No lower limit | 0.839 | 1.000 |
| Upper limit 1.10, with METIS still at 1.15 | 0.871 | 1.006 |
| Refinement by label propagation ends at 1% moved nodes instead of 0.05% (adopted) | 0.840 | 1.005 |
| 3 clustering rounds instead of 5 | 0.840 | 1.006 |

Local search alone meets the target here. Meshes were expected to need small clusters, and do not; attempts gain only
1.2% and are a candidate for removal. Three clustering rounds are faster (13 s against 18 s on `uniform` 3.2M, one run)
but were not tried at 25 million vertices.

### Time and memory

Whole imports of plain CSV with the default shard count, on 32 idle cores with `-Xmx8g`, alternating, with a new seed.

| Graph | c24bb29c: seconds; cut, largest | 19cf72dc: seconds; cut, largest |
|---|---|---|
| `uniform` 25M, 256 shards | 69.9, 58.1, 58.4; 8.00, 1.00 | 63.3, 60.7, 59.4; 8.00, 1.00 |
| `regional` 5M, 128 shards | 16.1, 14.6, 15.1; 8.62, 1.11 | 14.5, 14.5, 15.1; 7.43, 1.15 |

Splitting groups builds a second hierarchy: partitioning by town into 256 shards took 4.1 s instead of 2.2 s (4 cores,
one run). The partitioner alone handles `regional` 25M in a heap of 1,500 MiB, 63 bytes per vertex; 400 million were not
run. One and four processors gave identical shards in 15 cases. The reported 11.8% was not reproduced with either profile.
