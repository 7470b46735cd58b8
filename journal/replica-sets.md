# Which machines share a shard

## Problem

Cutting off 4 of 16 machines paused a run for 50 s, because two shards had all their replicas there. A run adopts the
machines that hold each graph file, and those were scattered as widely as possible: 256 shards had 256 different sets.
Wide scatter spreads a takeover, but every further set is another way to lose a shard.

## Without labels

The share of all choices of 4 among 32 machines that cover a set is exact. The tick times are modelled:
`PlacementReplay` on the synthetic main job, 8,000 ticks with pauses, seeds 1, 2 and 3.

| Sets | Count | Peers per machine | 4 of 32 cover a set | ms per tick |
|---|--:|--:|--:|---|
| Random | about 250 | about 24 | 18 to 19% | 18.23, 19.39, 18.83 |
| The former rule: distances 2r+1 and 2r+2 in round r | 256 | 31 | 17.4% | 18.13, 19.37, 18.95 |
| Eight groups of four machines | 32 | 3 | 2.5% | 19.44, 21.09, 21.36 |
| Shifts of {0, 1, 3} | 32 | 6 | 2.6% | 18.57, 19.70, 19.56 |
| Also shifts of {0, 4, 9} | 64 | 12 | 5.2% | 18.31, 19.43, 18.89 |
| **Shifts of four such triples** | 128 | up to 24 | 10.3% | 18.18, 19.18, 18.90 |

Closed groups cost 10%, because load cannot leave a group without copying graph files. Overlapping sets pass it on.
I had expected the former rule to be bad for takeovers, since
neighbouring machines shared nine shards; it was not.

With 64 sets the modelled cost is 0.3%, and commit f4a331b made them the default. A real trace showed what the model
omits. Each set held four shards, and when one of its machines was paused already, the third replayed all four on its two
cores. With 128 sets that is two shards, one per core, so those are the default.

A generated shard's first copy stays where it was generated, so a worker now generates the shards of its own sets first.
The last few shards go to whoever is idle: with two triples, 16 real workers ended with 39 sets instead of 32.
Repairs and migrations add sets too, so a surplus replica is
removed from the member that joined last. How many sets a long real run ends with was not measured.

Groups of four were later [tried on real machines](primary-machines.md), and lost again.

## Racks

A shard that has members in fewer racks than the pool offers, up to three, gets a further member, and the removal of
surplus members never lowers that count. A run's pool takes the racks in turn. The commit rule still counts machines:
demanding two racks would pause a cluster of two racks whenever one is lost.

Blob placement ignores racks, so the first run on a graph copies the files that its replicas lack. `RackTest` cuts off
a quarter of 16 simulated machines, and the run continues without a pause. So did a run on 8 real workers in 4 racks, of
which two were killed, with the digest of 0.1.0.

On 16 real machines of 4 workers in 4 racks, with the coordinators outside them, a run of 4 million people in 256 shards used 9 machines.
Three racks were cut off in turn, in both directions and for 25 s each. The longest commit gaps were 0.96 s, 0.69 s and under 0.5 s, and
no client saw the run paused. Another job shared the machines' cores during the first.
