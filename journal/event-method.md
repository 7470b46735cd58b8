# Defining the event method

## Problem

Under `per_tick`, the main job's executors take 9 to 10 ns per person and tick, against a roofline of 0.65 to 0.9. A hand-written kernel
that keeps those digests gains only 1.4 to 2.1 times. A prototype that draws a contagious period's attempts at once gained 5 to 6 times, but
had contiguous ids, 31-bit probabilities, periods below 256 ticks, no cancellation, no forks and no p = 1. Its results also depended on the bound
of the hazard: the Poisson mean of an edge contained the highest susceptibility, so a stratum that nobody is in changed every draw.

[The page](../docs/transmission-methods.md) has the definition. No variant below was built unless a figure is given; the costs are counts of operations.

## One sampler or two

| Option | For | Against |
|---|---|---|
| One Poisson process per sender, whose points choose an edge | Work follows the attempts. 15% faster than per edge in the prototype | With weights it must enumerate up to the row's highest hazard: 2.6 times the attempts of `realistic` for its household factor alone. A logarithm per point |
| The same, with edges chosen in proportion to their strength | No waste | Prefix sums read the whole row anyway. A layer factor would move attempts on other layers, even while its own layer is closed |
| Both, chosen by whether the scenario has weights | The prototype's best times | Two definitions, and two samplers in the kernel |
| **One process per edge** | One definition for all scenarios. No rate, weight or layer enters a draw | One draw per edge |

The last objection went away with shared leading bytes: one 64-bit draw holds the top byte of eight edges' first values, and rules out 88% of
`endemic`'s edges with one comparison of packed bytes. A sender of degree 30 then needs four draws, and each candidate two, about as many as the
per-sender process. The process is written with a product of uniform values, so a kernel with a constant hazard compares that product with
one precomputed number and takes no logarithm. Two attempts on one edge in one tick are consecutive in the process, so a 32-bit mask removes
the second, and the API's rule of one signal per edge and tick stays.

A wrong guess: I first meant to take a sender's count from one inverted Poisson distribution, as the prototype does. That is monotone in the
rate, but the rates at which the count steps are not a Poisson process, so it is right only if all attempts meet the same hazard.

## High hazards and long periods

p = 1 has the rate 1e100, and a process up to it never ends. The exponential distribution has no memory, so a tick without a point below 1/4
gets the threshold 1/4 plus one further draw. With a limit of 1, a window would hold up to 32 points per edge instead of 8; with 1/8, household edges of
`realistic` (0.12 times their weight) would often need the draw per tick.

Windows of 32 ticks bound the calendar and make a terminal state ordinary. The last window ends with the period. Fixed windows would not need
the period's start, but would discard four fifths of `endemic`'s points. The price is that another dwell time moves a period's attempts.

## Keys

| A person's key advances | Verdict |
|---|---|
| At each infection (the prototype) | A cycle without an infection, such as a relapse, repeats its draws for ever |
| At each change of state | Right, but one more step in a course shifts all later keys, and the field is written in every transition |
| **At each change to a state that is not later in the list** | No pair of episode and state recurs in any state graph, births included. Once per cycle in `endemic` |

A rank computed from the transitions would align `S, V, E` with `S, E` wherever `V` is listed, but would depend on transitions that have not taken effect.

The prototype recovers a period's start by drawing its dwell time again, which fails after a fork with another seed or dwell time. So
`contagious_since` is a field. It is written only on entering a contact state, a quarter of `endemic`'s transitions. A transmission with
probability 0 therefore changes the digests, though no counter.

## Comparing the distributions

The first comparison of `covid` had a statistic of absolute deviations with z = 4.78, on a count that is 0 in most runs, where that statistic
is not normal. It was replaced by the variance, and the comparison repeated with 600 unused seeds and 360 ticks: the means had a root mean square z of 0.80 and a largest of 1.93, the
variances 0.95 and 2.15.

## Forks

The attempts of tick T are logged before the fork exists, and were chosen under the parent's bound. A higher rate cannot act on them without
making the result depend on that bound, so it acts on those of T+1. Two reuses of random values would have biased a fork, and have tests or rules of their own: a
window that changes its length would send the past's attempts again, and a redrawn branch would use a quantile that is known to lie in the removed branch.
