# Selecting exactly N eligible vertices in each tick

## Problem

Daily doses and tests need exactly N of the people who are eligible now, whatever the sharding, without updating everyone.

## Options

| Option | Outcome |
|---|---|
| A probability of N over the eligible count | Not exact |
| Each shard reports its N best ranks with its tick | No further round trip, but 256 times N words; N is 500,000 in a national campaign |
| Shards report ranks below an estimated cutoff | N words through one coordinator, and a second mechanism for a wrong estimate |
| A radix select in setup rounds, as for samples | Chosen: about log256(eligible) + 1 round trips of 256 counts per class |

Only the last was built.

## Not visiting everyone

A fresh hash of every id in every tick costs a pass over all vertices. A constant order would test the same people every
day. A rank is therefore a cohort, one of 1,024 constant random sets, and a position within it; both are shuffled in each
tick. A shard keeps the class of each vertex and the size of each class per cohort, and reclassifies only updated
vertices. The first round reads the sizes, later rounds four cohorts per class, and waking reads the selected cohorts.
That costs 4 bytes per vertex, and 1 per selection. The price is that the members of a cohort are mostly selected on the same
day. Cohorts are independent of the graph and of all attributes.

Weights are applied to the classes, by systematic rounding, instead of to the ranks. Priorities and weights then share
everything but that allocation.

## A new coordinator

Setup rounds used to depend on the graph alone. A new coordinator repeats the rounds of uncommitted ticks, and an
executor that has already run such a tick no longer has the state before it. It remembers the result for 1,024 ticks and
reports that instead. Early updates are off for a model with selections, since every setup round would roll them back.

## Two rounds instead of five

On 32 machines with 50 million people, `covid` took 275 ms per tick with 0.2.0 (ticks 100 to 400), and `realistic` 117. The
trace showed that most of the difference lay between the ticks, not in them. Each figure below is one run on new processes.

| Build | ms per tick | Between two ticks: low, high prevalence |
|---|--:|--:|
| 0.2.0 | 275 | |
| Two rounds, and one message per worker instead of one per shard (c2f7b729) | 173 | 101, 124 |
| A round no longer waits for an open capture (11176dbc) | 104 | 26, 36 |

**The rounds.** The first now counts each class by cohort, which gives the cohort of the last selected rank. Ranks are uniform within a
cohort, so the second lists only a window of 4.5 standard deviations around the expected rank: about 1,000 ranks of 49,000. If the window
misses, a third lists the cohort. Log records hash the globals, so the coordinator derives from the two ranks at the boundary the
words that the radix select would have left. `RankWindowTest` compares the two.

| Option | Why not |
|---|---|
| A window in a bin of four cohorts, from the former 256 counts | A campaign exhausts whole cohorts, so ranks are not uniform across them |
| A finer histogram, which keeps terms as pure sums | It needs about 85 bins per rank of the window to separate two ranks |
| The first round inside the tick's report | Saves one round trip of about 6 ms, but log positions hash the contributions |
| A window from the previous tick's cutoff, in one round | The cutoff moves by several percent, and a restored executor does not know it |

**The capture.** I expected the first change to remove nearly all of the delay, and took the remaining 100 ms for lost requests, since
the resend interval is 80 ms. In fact every operation of a shard was deferred for up to 70 ms while a checkpoint of that shard
was being written. That deferral was meant for captures only. Among 256 shards, some checkpoint is nearly always open.

**What remains between two ticks** is the last worker's early work, a verification of every shard's state, and two round trips. The
verification takes 30% of the executors' time at low prevalence, because it runs in every tick instead of every 100 ms. Verifying only the
columns that classifiers read was rejected: a corrupt value elsewhere can reach a term through a timer that no digest covers.

**The index.** A class now takes as many bits per vertex as the classes need, 5 instead of 24 for `covid`. A rare class is found by a scan
of one bit per vertex, a frequent one by its cohorts, whose permutation is now inverted instead of computed for all 1,024. In profiles of
ticks 101 to 240, classifying, the rounds and finding the selected vertices together fell from 18% of a tick to 10%, without the building of
indexes. A classifier by column was not built: the calls of all classifiers take under 2%.

## A whole run on 32 machines

590cb471, 670 ticks without faults, one traced run on new processes: 114 ms per tick after the 100th. In the ticks from 101 to 670 with 3 to 10% of the people
infectious, `covid` took 187 ms. `realistic` took 62 ms in its warm ticks without a stall.

| Ticks | Prevalence | ms in a tick | ms between ticks | Core-ms per worker and tick: compute | C2 |
|---|---|--:|--:|--:|--:|
| 100 to 290 | Low | 40 | 36 | 28 | 38 |
| 290 to 330 | Peak | 148 | 58 | 125 | 57 |
| 380 to 590 | Low | 56 | 38 | 36 | 10 |
| 590 to 660 | High | 130 | 41 | 119 | 9 |

At a high prevalence the selections are therefore the smaller part. The executors cost 119 core-ms against 42 for `realistic`, and five sixths of their
work follows the release instead of half, because there are no early updates. In one shard, signals woke two to three people per infection:
the wake bound is static, so it includes neither the regional closures nor the season, and it assumes the variant against which a person has the
least protection. A bound by tick would gain little, since the peaks are in winter, and a closure spares households, so it would need a sum of levels per layer.
Neither was built.
