# Rollouts and seeds that wake everyone

A vaccination without `doses_per_day`, or a seed with `every = 1`, updated everyone in each active tick. Such a tick took
about 9 ms per shard at 5bd9ed4, and a rollout's had since become 1.35 times slower (`column-cache.md`).

## Options

| Option | Verdict |
|---|---|
| A derived timer per person | It would change the bytes of captures, and stored ones lack it. Not built |
| The engine wakes one interval of a hash of the id per tick | Misses people who become eligible through a change of state, and random uptake. Not built |
| **A hint, `deferTriggerWakes`, in a byte per vertex outside the capture** (444b244) | Chosen |

Losing a hint costs one full tick and nothing else, so a restore, a fork or a newly active trigger discards all of them. Each
update cancels its vertex's hint, and the model computes the next from the final fields. The reference engine ignores hints,
so the differential tests check them. One byte limits a deferral to 255 ticks. Draws are functions of the id and the tick,
so the model evaluates up to 16 ticks of them ahead; other lengths were not tried.

## Results

CPU time of the whole tick relative to 5bd9ed4, by the method of `column-cache.md`, with `endemic` on 8 shards.

| Addition to the scenario | Before | After |
|---|--:|--:|
| `rollout = 2000` | 1.37 | 0.25, 0.26, 0.26 |
| A vaccination with `probability = 0.001` | 1.33 | 0.42 |
| A `fraction` seed with `every = 1` | 1.09, 1.02, 1.04 | 0.45, 0.47, 0.42 |

The first version for seeds measured 0.21 and had another digest: it computed their bound and did not use it.

A campaign with `weekdays` still updates everyone after each pause, and a seed with a longer period in each of its ticks. A
vaccination with a regional threshold updates the people who are due in inactive regions too.
