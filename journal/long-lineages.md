# Lineages without a limit

## Problem

A particle filter forks every particle once a week or once a day, and the 26th fork was refused. The stated cause was the codec's
nesting limit. Removing it showed three others:

- A fork's scenario has the parameters and seeds of all its ancestors, so a list of all scenarios is quadratic. The run's record, the
  inputs route and the manifest each had that list, and the manifest's indentation made it cubic.
- A submission configured the model of every ancestor, to compare their tables.
- The epidemic model derived seeds, vaccines and the identities of interventions from tick 0 again for each ancestor.

## Options for the record

| Option | Outcome |
|---|---|
| Merge ancestors that differ only in `ticks` | Rejected: a filter changes the seed in every fork |
| Keep only the last scenario, and derive the ancestors in the state machine | Rejected: that scenario may have left the commit log, and plans and schemas cannot be derived without model code |
| Encode each ancestor as a difference of bytes | Rejected: reading one would need all of them resident |
| A flat list, whose later scenarios go to the blobs that large ones already use | Chosen. No new kind of blob, and forks share them |

The run's own scenario stays resident, so that its forks start without loading it. Equal size estimates are stored once.

Clients do derive the ancestors (`Lineages`). That loses their top-level keys, which no result depends on, and the exact version of a run
before release 0.3.0, whose lineages therefore keep the limit. Up to 25 ancestors, manifests and the API are as before.

A fork is compared with its earlier ancestors only if it has a table or counter that its parent lacks, since the parent has passed the same checks.

## Configuring the model

I expected the record to be the problem. The first chain on a cluster was flat at 1.2 s per fork up to the 90th, and took 4.3 s at the 180th,
with tests on the same cores. These are the milliseconds of one configuration with 365 ancestors that each change a probability and the seed: the
tenth in a JVM, on two shared cores at a load average of about 100. The same step varied by a factor of four with the load.

| Step | `endemic` | `covid` |
|---|--:|--:|
| Before | 1,939 to 7,656 | 4,951 to 8,531 |
| Each stage computes an inherited value once (`Stage.computeInherited`) | 150 | 519 |
| Ancestors reuse equal dwell tables | 70 | 294 |
| No ancestor | 4 | 39 |

Consecutive ancestors with equal parameters also share one stage, so a lineage that changes only seeds has three.

## Results

Each fork adds one tick, a seed and a probability to `endemic`, with a counter table.

| Seconds, alternating | First fork | 365th fork |
|---|---|---|
| `tickgraph sweep` with `continue_from`, 100,000 people | 4.2, 4.0, 3.8 | 5.4, 5.0, 5.4 |
| On a cluster until `COMPLETED`, 20,000 people | 1.00, 0.93, 0.41, 0.31, 0.47, 0.94, 0.46 | 2.58, 2.51, 1.15, 0.96, 2.65, 1.49, 1.04 |
| Of that, the request | 0.03 to 0.36 | 0.37 to 1.06 |
| `results` of that fork | 5.6, 7.3 | 23.9, 19.2 |

The target was a factor of 2. The sweep meets it with 1.3, and the cluster misses it with a median of 2.7 over the pairs. Its four processes shared two
cores with a test, at a load average of 150. I did not profile it; the coordinator configures the model three times per fork and each worker again, and a
lineage that changes only seeds should be faster. `results` downloads an output part of each ancestor.

`verify` of the 365th fork passes, in 35 s for the sweep and 50 s for the cluster. It configures every ancestor, which remains quadratic.

## What remains

The differences of the ancestors count towards a scenario's 16 MiB, and a difference is a whole key of `[model]`. An archive holds all scenarios in one file,
so it is refused above 128 MiB. A sweep's task lists all of its scenarios, and therefore has at most 25 ancestors.
