# State and random draws of the epidemic model

## Problem

The digest covers every field, even one that is zero. A scenario can equal its baseline only if both declare the same
fields, and every field enlarges the checkpoints of the main job.

## Fields

Every scenario has 12 bytes per person (13 above 256 states), of which `endemic` writes 5.

- Fields per intervention were rejected: they change the digest from tick 0.
- Vaccination as a change of state only would save `protection` (2 bytes), but a fork cannot add states, so it could
  not add a vaccination.
- An isolation tick per intervention was rejected for the first reason. With one field, the effect of isolating is a
  property of the model, and interventions decide only who isolates and for how long.
- The dwell time depends on the branch, so the branch is drawn on entry. Storing its index instead of the next state
  leaves the column zero for a disease without branches.

## Dwell times

Every distribution is inverted from one random value through a table of integer thresholds. A rejection sampler for the
gamma distribution would be shorter, but needs logarithms per transition and gives unrelated values when a parameter
changes. Dwell times beyond the 4,096-entry table use a binary search on the survival function.

## Seeds

The first version drew an independent sample for each `count` seed. Asked for 3,000 and 4,000 of 10,000 people, it
seeded 3,000 and 2,784. Seeds of one tick now take consecutive ranges of one random order.

## Two suspected biases

- In the first run, all six percolation sizes were above theory, by up to 0.007. They shared a seed and so were
  correlated. Six seeds on a 4-regular graph of 2 million people gave 0.8533 to 0.8546, mean 0.8539, against 0.8541.
- The cross-engine median, 0.390, is above epiworld's 0.382. A separate NumPy simulation with 800 replicates gave 0.393
  with independent contacts, and 0.384 with kp / (1 - p + kp), which conditions on at most one success per day. So the
  contact rule can account for the gap. That formula is our reading of what the benchmark calls epiworld's roulette; we
  did not check it against epiworld's source.
