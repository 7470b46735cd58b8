# Correcting the epidemic model of 0.2.0

## Problem

Users' scenarios gave wrong results with exit status 0. The naive implementation shared several of the misreadings, and the random
forks changed only seeds and interventions. As [before](epidemic-corrections.md), other scenarios must keep their digests.
[Forks with another seed](fork-seeds.md) have their own entry.

New scenarios have `format_version` 3. `requireCorrectedRule` takes the last affected version, and stops a stored run whose results
would change. A new refusal tests `isSubmittedAfter` instead, so a stored run continues: its results follow the rule that was
documented then.

## Transmissibility at a fork

A payload has the rounded product of infectivity and transmissibility, so a fork's change acted one tick later than a change of
`probability`.

| Option | Outcome |
|---|---|
| Send the variant only, and multiply at the recipient | Rejected: the rounding differs, which changes the digests of all scenarios with variants |
| Send the signals again in `adaptToFork` | Impossible: they have already crossed to other shards |
| Recompute a drawn factor from the sender's id | Not built: it fails with demography, attributes and counted signals |
| Replace a constant product, scale one with unchanged individual factors, and refuse the rest | Chosen |

The refusal removes the ability to change, for example, the overdispersion in a fork. The alternative was a delay of one tick for
some changes of one key and not for others.

## Phases of one vaccine

Each campaign had its own record of doses, so a second phase began again with the oldest people.

| Option | Outcome |
|---|---|
| Refuse two campaigns of one vaccine | Rejected: phases also differ in `where` and `priority` |
| One record field per vaccine | Rejected: it changes the fields of every scenario with a vaccine |
| Test the field `immunity_X`, or `protection` for an `efficacy` | Chosen. A vaccine with the name of a variant shares that field with infections, and is refused if several campaigns give it |

A booster now needs its own vaccine name. Campaigns with `to` are unchanged: they have no identity, and a second one is the way to
vaccinate people whose protection has waned.

## Seeds

The default variant applied only to infected states. Applying it to every seed would give immunity to a seed into a vaccinated state
or the initial one, so it applies to the states that timed transitions reach from an infection.

A `count` with `from` could have been made exact by treating it as `among`. That would change the digests of `wavefront` and stop its
stored runs. It is refused if a state outside `from` is reachable before its tick; the test ignores dwell times.

## Derived columns

A gauge continues from its parent's value, so a fork that redefined `prevalence` reported -1,552. Adding the difference in
`adaptToFork` works for a sum of states, but not for a cumulative column or a grouped table, and one column would have two meanings.
The fork is refused.

## Filter values that nobody has

The manifest has the labels of a category, but nothing about numbers.

| Option | Outcome |
|---|---|
| Store the distinct values in the manifest | Rejected: existing graphs do not have them |
| Check on submission, like vertex ids | Not built: a coordinator would scan all attributes of the graph |
| A bit per value in an aggregate | Rejected: it is visible only in the next tick, and needs code in every update |
| A sample per value, whose size is known in tick 0 | Replaced. Each costs one pass over the people and 3 words in every tick's globals, so only the first 256 were checked |
| A census: one setup round with a bin per value, of which the globals keep only the first empty one | Chosen. One pass with a binary search per attribute, and one word per tick. It adds two methods to the API |
