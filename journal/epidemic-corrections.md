# Correcting the epidemic model

## Problem

Both engines run the same model code, so equal digests say nothing about that code. Users' scenarios showed eight wrong
results in 0.1.0. The corrections must leave the digests of all other scenarios, and the stored runs, as they are.

## The test that was missing

`EpidemicDifferentialTest` compares both engines with a second implementation, which reads the scenario's JSON and visits
every edge in every tick. A statistical comparison was rejected: a gap of two ticks in a closure vanishes in the noise of
a small graph. Both therefore use the same random values, and every counter and row must be equal. Each scenario also
runs as a chain of two forks that add and remove seeds and interventions.

## What a fork added

The model could not tell an added seed from an old one.

| Option | Outcome |
|---|---|
| The engine writes `start = T+1` into added entries | Rejected: the engine would know one model's keys |
| A trigger remembers its first tick | Rejected: it changes the globals, which the logs of stored runs hash, and a seed needs its tick when the model is configured |
| The scenario records the tick at which each key changed | Rejected: a list has no identity, and it cannot say what the old value was |
| The scenario includes its ancestors' `[model]` tables, as differences | Chosen |

With the ancestors, four more faults of the same kind became visible by reading, and were fixed:

- The signals in transit at a fork have a bit per filtered closure, by position. A fork that removed or changed a closure
  misread them for one tick, and lifted a closure one tick before `end = T` would. They now follow the parent's rules.
- A fork that removed the last isolation rule released everyone at once, unlike one that set `end`.
- An intervention that replaced one of another type inherited its threshold latch.
- A fork never checked that enough people match the filter of an added `count` seed.

## Each dose once

| Memory of who was vaccinated | Cost |
|---|---|
| A field in every scenario | Changes every digest |
| A derived timer, outside the digest | No digest changes and no fork is refused, but no export or digest would show state that decides results |
| A field only if a `from` state is reachable from `to` | Chosen. Such a scenario no longer shares digests with its baseline, and a fork that first makes it reachable during the campaign is refused |

One of the first 150 random scenarios hit that refusal, through a seed that could move a vaccinated person. `repeat = false`
was added so that a parent can ask for the field.

## Seeds

A later `count` sample now excludes the earlier ones whose filters may overlap, at the cost of further setup rounds.
Filters that are provably disjoint, such as one per region, are still resolved together. Where 0.1.0 had no collision,
the same people are selected.

Refusing fractions that sum above 1 was not enough. With 0.6 of the women, 0.6 of the men and 0.3 of everyone, nobody's
sum exceeds 1, but the intervals wrapped around and the last seed reached no woman. Such seeds now use per-person
intervals.

The first fix missed repeated seeds, which an outside check then found: of two fractions of 0.7 that met in one tick,
the second reached 19% of the people. The naive implementation had the same reading of "precedence". A repeated fraction
now rescales its draw by what earlier fractions left.

`count` with `from` still skips selected people in other states. It is documented, and `examples/wavefront.toml` depends
on it. `among` was added for an exact count. (Such a seed is [now refused](epidemic-corrections-0.2.0.md#seeds).)

## Cases in `rt`

0.1.0 guessed the susceptible and infected states from the rows. Marking seeds in the rows would be exact, but changes
output bytes that stored logs hash. The model now declares the infected states and the transitions between them, which
also corrects the `rt` of stored runs.

## Stored runs

A stored scenario has `format_version` 1. Where a corrected rule applies, the model calls `requireCorrectedRule`, which
marks such a definition as readable but not executable. The test is static and so errs toward stopping a run: every run
with tracing is marked, since the model cannot know whether the graph has self-loops.

## Weights of counted signals at a fork

0.1.0 gave the signals that a parent only counted a weight of 1 in a fork's first tick. The result then depended on an output setting:
a fork that added a layer factor had 397 or 462 new cases in that tick, depending on the parent's transition list.

| Option | Outcome |
|---|---|
| Apply the parent's weights to all signals in transit | Changes the correct digests of parents with individual signals |
| Refuse every change of weights | Also refuses `weight_scale`, which needs only the count |
| Apply `weight_scale` to the count, and refuse layer factors and edge weights | Chosen |

My first attempt scaled the hazard but not the wake probability, and failed the comparison with individual signals in `ModelForkTest`.
