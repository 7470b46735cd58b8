# Signals of the epidemic model

## Problem

`endemic` needs only the number of infectious neighbours. A realistic scenario needs each contact's weight, layer and
sender. Enabling an output or adding a future intervention must not change a digest, and a fork may do either while
signals are in transit. The realistic scenario should cost at most twice as much per signal as `endemic`.

## Options

1. **One draw per edge, in the edge function.** Not built. It delivers few signals, but the result depends on which
   neighbours sent, so `endemic` could not use a count without payload and keep the same digests.
2. **A fixed-point SUM word and a MIN word for the infector.** Not built. A 63-bit id and a random key do not fit one
   word. The recipient's state, isolation and closure membership change the hazard of each signal, so it needs words
   for each contact class, layer and restriction. Overflow at hubs limits the resolution.
3. **Two signal types and one rule.** Chosen. The hazard is a saturating sum of integers, one per signal, and one draw
   per recipient decides. With equivalent signals the sum is a multiplication by the count. Otherwise the signals are
   delivered individually. Separate random streams select the infector and the outcome. Both types are always declared,
   so a fork can change from either to the other.
4. **Option 3 with an upper bound** (commit 0b097a5, reverted). An unsorted maximum over the signal words, times the
   count, rejects most draws before the engine sorts the list.

## Measurements

CPU ns per signal over ticks 150 to 269, in-process, 4 threads, `regional`, 780,000 people in 4 shards, alternating runs.
The machine had a load average of about 70 on 32 cores, and the engine was not yet tuned. Digests of 3 and 4 are equal.

| Scenario | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| `endemic` | 17.8 | 29.3 | 30.2 |
| `realistic`, option 3 | 85.8 | 76.4 | 92.2 |
| `realistic`, option 4 | 87.1 | 76.8 | 80.2 |

The ratio is 2.6 to 4.8, so the target of 2 is missed. In single runs at 3.1 million people, `endemic` took 20,
`realistic` 79, and `endemic` on a weighted graph 119: the cost comes from individual delivery, not from outputs or
interventions.

Wrong guess: a profile attributed about 30% to sorting and reading the lists, 15% to the edge function and 10% to
loading rows, so option 4 should have saved a quarter. Its gain was below the noise. Probably the samples in the sort
are cache misses on the messages, which the bound also reads. The next thing to try is accumulating the bound at delivery
and grouping the lists only for the few recipients that pass it; see `deferred-edge-functions.md`.

## Cost of the choice

Counted signals in transit at a fork have no sender, layer or weight. For one tick, a fork that enables the transition
list has an empty `contact_pid`, and new layer or weight parameters do not apply. Added interventions are exact, because
they act on the tick of sending.
