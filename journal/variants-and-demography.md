# Individual factors, variants, immunity and demography

## Problem

Two variants with overdispersion took 27 states, and a run of decades had no births. Scenarios without these features
must keep their fields, digests and speed.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where is a person's infectivity? | Recomputed from the id when a broadcast starts, and sent as 16 bits | A field: 4 bytes for everyone. A hash on every edge, which cannot serve an attribute |
| What is stored for immunity? | The tick of acquisition per source; waning is a table lookup | A level per variant, which needs updates while it wanes and cannot serve a variant that a fork adds |
| When does an infection's immunity start? | When the person is susceptible again | At infection, which lowers the severity of that same infection |
| How does age advance? | One timer per person for the next birthday or death | Age computed from the tick, which would change a selection's classes without an update |

## Immune people were woken in vain

The wake probability of a signal is a bound over all recipients. With most susceptible people partly immune, most pulls
led to a trial that had to fail. `scaleWakeBy` now evaluates the recipient's factor before the pull. In ticks 331 to 430
of `covid.toml`, that alone lowered the CPU time from 105 and 109 ms per tick to 73 (one run), with the same digest.

## Measurements

CPU ms per tick of the engine alone: one thread, 2 million people in 10 shards, `regional` with weights, alternating runs.
The load average was about 90 on 32 cores, so differences below 10% are noise. "Before" is the model of commit 45ebd47 on
the same engine.

| Scenario | Signals per tick | Before | After |
|---|--:|--:|--:|
| `endemic`, weights ignored | 3.8 M | 17.6, 19.1, 18.1, 17.3, 17.0, 19.5 | 18.6, 19.8, 19.9, 19.4, 15.7, 19.7 |
| `realistic` | 3.8 M | 93, 90, 81 | 84, 93, 80 |
| `covid`, ticks 270 to 345, capacities doubled | 4.6 M | | 212, 232, 192 |

The compiled update loop of `endemic` has the same size before and after, 7.9 kB.

`covid` takes 2.5 times as long per tick as `realistic`, or 2.0 times per signal; the target was 1.5. The guess that
selections would dominate was wrong: they are about 15%. Pulling signals is 27% and the updates are 33%. Regional closures
are applied by the recipient, so their factor is missing from the wake probability, and the update exceeds the JIT
compiler's inlining budget. Those two are the next things to try.

Splitting vaccination into `Dose` and `Rollout` slowed a campaign that visits everyone. Testing the cheapest conditions
first took it from 123 to 103 ms per tick; 0.1.0 takes 125 (one run each).
