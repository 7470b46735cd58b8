# Capacities and seeds by stratum

## Problem

A hub's doses by state, age group and week took 306 campaigns: 12 times the run time and 13 times the state of six national ones. Each was a
[selection](selections.md) with its own field, index and 1,024 counts per class and round. Imported cases took one seed per row.

## Options

Only the last was built. The others were rejected on paper.

| Option | Outcome |
|---|---|
| Strata as classes of the existing selection | 1,024 cohort counts per stratum, shard and tick: 2.5 MB per term for 306 strata |
| Cohorts, but only the class sizes in the first round | A campaign exhausts whole cohorts, so a size does not predict the last rank |
| Each shard lists its best N ranks per stratum | One round, but shards times N words when a stratum spans the shards, as age does |
| For seeds, samples that are drawn before tick 0 | 100,000 thresholds in the globals, and a seed could hit a recovered person |
| **A fresh uniform rank in each tick, and a window from the class size** | Chosen. Terms list only the classes that a shard has. The price is a hash of every id in the second round and again in the tick |

The first round counts the classes. The second lists the ranks within 4 standard deviations and 6 ranks of the expected last one, and a
miss triples the window. A shard keeps 2 bytes per person. The outcomes that a shard remembers for a new coordinator are shared within a process,
since 1,024 ticks of 16,384 classes are 134 MB.

Rows of `seeds_file` with one tick and stratum must select different people. Each combination of state and variant has its own selection with the same ranks,
and its count includes those of the earlier combinations. That needed no new result type beside `isSelected`. Rows of tick 0 made these the first
selections that act before the fields exist; they have their own classifiers, which read only attributes.

## Measurements

A sweep of one run with `verify = "sampled"`: SEIR on 2 million people in 51 regions, 209 ticks. User CPU seconds of the whole command, including the JVM's start and
compilers, in three alternations on 4 cores of an overloaded machine, where wall times meant nothing.

| Scenario | CPU seconds | Ratio | Target |
|---|---|---|--:|
| Six national campaigns | 30.5, 25.3, 26.4 | | |
| One campaign with about as many doses in 306 strata and 9,180 rows | 36.2, 34.9, 34.5 | 1.19, 1.38, 1.31 | 1.5 |
| Six national campaigns, with 100,000 seed rows in about 4,000 strata | 46.8, 45.8, 46.2 | 1.53, 1.81, 1.75 | 1.25, **missed** |

The seeds also make another epidemic, from 100,000 cases instead of 400. In its profile, configuring the model took 16% of the samples and the scans 13%.
In one run before the two corrections below, the rows took 2.8 times the CPU time of a scenario without any campaign: the kernel passes every change of state to the model while a selection is in use.
Keeping the second round's list for the tick would halve the scans; it was not built. Nothing was measured at 50 million people.

## Wrong guesses

- I expected the hash to dominate the scan, and tested each rank against the shard's largest bound before reading its class. One small stratum raises that bound to
  nearly 1, so the test only added a branch. The scan took 22% of the samples of a profile with it, and 11% without.
- Keys such as `List.of(tick, stratum)` have a few thousand hash codes for 100,000 rows. Mixing the tick lowered the configuration only from 19% to 16% of the samples.
