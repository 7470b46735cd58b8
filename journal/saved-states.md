# Saved states in a sweep

## Problem

A fork in a sweep without a cluster repeated its parent's ticks, so one at tick 300 of 365 cost more than a run. Adding a week to a sweep
repeated all of it.

## Design

A state is a cache. The lineage defines a run, and a state that is missing, damaged, or of another release or sharding only costs the
shared ticks. So states need no fsync and no stable format, and a cluster can execute the same sweep without them. A fork's files include the
shared ticks, so a state file also has their digests, counters and encoded rows.

| Question | Options | Choice |
|---|---|---|
| When to capture | At the first fork, which needs no change to the parent; during the parent's execution | The parent's, since the other repeats 300 ticks per replicate. A fork that finds no state saves one too |
| Where | The heap; a file | A file, which also serves a later sweep and the child JVM. Forks precede further parents in the queue, so few exist at a time |
| How the second execution covers a state | Both restore one file; compare the bytes of two captures; a file for each | A file for each. With one, a wrong state would pass. Bytes differ where the child JVM has other shards. The cost is twice the disk |
| What a resampled run is | A replicate; a sample | A sample, since members have different parameters. Without `members`, labels stay, so that scenarios are never pooled silently |
| The seed of a copy | Its member's; a derived one | Derived from the member's seed, the tick and the position. Copies would otherwise stay equal |

After a difference, the repeated attempt starts at tick 0 and replaces the states. A state is valid for one sharding, so a sweep that keeps or
continues states merges small shards whatever its number of runs.

## Results

`endemic` with the event method, 100,000 people, 365 ticks, both executions, on two shared cores at a load average of 150 to 260.

| CPU seconds of the command, alternating | | | |
|---|--:|--:|--:|
| One run | 10.3 | 9.8 | 9.3 |
| 100 runs | 75.4 | 84.3 | 83.5 |
| A parent and 100 forks at tick 300, before | 80.0 | 92.0 | 94.0 |
| The same, with saved states | 45.3 | 43.0 | 49.0 |

`sweep.csv` was identical before and after. That is a ratio of 0.5, and I suspected the restoration. A profile showed that ticks take
over four fifths of the forks' samples, and restoration under a tenth; the rest of the command's time was compilation and warm-up. So I repeated
sweeps in one JVM, and took the cost of 20 further runs and of 40 further forks:

| Round | CPU seconds per run | Per fork | Ratio |
|---|--:|--:|--:|
| 1 | 0.431 | 0.261 | 0.61 |
| 2 | 0.557 | 0.197 | 0.35 |
| 3 | 0.508 | 0.168 | 0.33 |
| 4 | 0.498 | 0.146 | 0.29 |

The ticks alone would be 0.18. The target of 0.3 is met only once the JVM is warm.
