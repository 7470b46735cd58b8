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
