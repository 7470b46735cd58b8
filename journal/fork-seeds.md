# Random values in a fork with another seed

## Problem

A fork that changes only `seed` is the documented way to forecast. Every random stream took its key from the fork's seed, so
the fork also redrew what a model draws once per person. On 20,000 people with a gamma susceptibility, the parent had 973
infections after tick 15 and the fork 4,618: the most susceptible people were already immune, and the redraw replaced them.
A vaccination with `count = 10000` reached 15,047 people, because the fork chose another sample.

## Options

| Option | Outcome |
|---|---|
| Store each drawn value in a field | Rejected: it changes the digests of all such scenarios and costs memory, and a sample is no field |
| Key all per-person values by the first seed of the lineage | Rejected: forks that add a vaccination under different seeds would all choose the same people, so a forecast would lose that variance. Those results were right, and their digests would change |
| Make every `addSample` persistent | Rejected for the same reason, and a `count` seed of a later tick must be redrawn |
| Key a value by the seed of the first tick in which it can have an effect | Chosen: `addPersistentStream` and `addPersistentSample` |

The fork now has 938 infections, and vaccinates 10,000 people. Only keys change, so neither engine changed and a tick costs the same.

The scenario records an ancestor's seed if it differs from its successor's. The JSON of any other fork is unchanged. Release 0.2.0
did not record it, so `RunSpec.resolveScenarioJson` restores it from the stored lineage. Without that, a stored fork with a
changed seed could not be told from one without.

## Streams of the epidemic model

| Values | In a fork with another seed |
|---|---|
| Drawn `infectivity` and `susceptibility` | Kept |
| `compliance`, `rollout` and the sample of a vaccination's `count` | Kept once the intervention has started |
| Infection, infector, outcome, branch, dwell time, detection, test result, tracing, uptake, demography, seeds, capacities | Redrawn. They depend on the tick, and past results are in fields |

`ForkSeedTest` lists the kept keys of a scenario and requires all others to change. Half of the lineages of
`EpidemicDifferentialTest` change the seed at each fork.

Reading the code showed a second redraw, without any change of seed. A factor's stream was named after its index in the product,
so a fork from `{distribution = ...}` to `[0.5, {distribution = ...}]` redrew it. `FactorStreams` follows the factor. Matching
drawn factors by their order alone was my first idea, and would have redrawn the second of two when a fork replaces the first
with a number; a factor now keeps the stream of its own index if it has one.
