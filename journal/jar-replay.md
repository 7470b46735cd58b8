# The second execution of a jar

## Problem

The [rewriting](model-determinism.md) of jars is a list of calls, and three jars got past it. A `HashSet` of 90,000 records with
colliding hash codes gave three digests in three successful executions. A `HashMap<int[], Integer>` that was copied with `putAll`
gave other counters than the reference. A static counter that is read in one tick ended `COMPLETED`, because no sampled audit
covered that tick. Where an audit did find a difference, the earlier irreproducible ticks stayed served.

## When the second execution happens

| Option | Verdict |
|---|---|
| After the commit, with `verified_tick` trailing `committed_tick` | Not built. Checkpoints would have to keep the log until it is verified, a cancelled or pre-empted run would need executors, and every reader would have to wait. Committed ticks could be wrong, against P1 |
| Before a record enters the log, inside the primary's verification | Not built. A standby could not serve as the second execution, and a worker with one shard has no other order of shards |
| **Before the commit, as with `verify = "all"`** | Chosen. `verified_tick` equals `committed_tick`, so no reader changes. The window bounds what is unverified, and checkpoints already wait for the commit |

The commit rule asks only that two JVMs have reached a position. An executor starts from a committed checkpoint, so it has
executed everything between.

## Where it happens

`verify = "all"` needs two machines and twice the memory, so it could not become the default. Its standbys are used where they
fit, and yield their memory like those of heavy shards. The poll names the shards without one, which their own worker reproduces:

| Option | Verdict |
|---|---|
| A second executor in a second JVM | Chosen while memory is spare. It overlaps with the barrier, and works while a later tick blocks |
| One second executor that visits the shards in turn | Not built. A run whose primaries fill the memory has no room for even one |
| **Rebuild the primary itself in the other JVM** | Chosen otherwise. It takes no memory, and the rebuilt executor continues as the primary |

A rebuild replays from the checkpoint, and so repeats some verified ticks. The interval between rounds follows the duration of the
last round, from 0.5 to 10 s, and a round starts at once if the barrier waits for a commit. No other interval was measured.

## Another order, other hashes

With all primaries in one JVM and all replays in the other, a static counter agrees whenever both happen to take the shards in one
order: half of the time for two shards. So the primaries alternate between the two JVMs, and each JVM sees its own primaries before
the other's. A local sweep takes the shards in descending order, on the user's graph instead of the merged copy.

HotSpot seeds identity hash codes from a constant, so each thread of a child skips a random number of them. This is a precaution;
two children with equal hash codes were not observed.

## One difference fails the run

A mismatch used to be replayed again, and then the uncommitted ticks were executed again. A jar with two possible results would
often pass one of these attempts. Now the replaying executor verifies its state and graph copy, and if they are intact the run fails.

The first version failed the run at every unconfirmed fault. One of 700 simulated seeds then failed after a bit flip, which showed at
the barrier as inexact delivery before the primary had verified its state. Only a replay's mismatch is between two verified
executions, so only it is final. A primary's model exception keeps its second attempt, since a corrupt neighbour can cause it.

The executor that [verifies a blocked primary](blocked-tasks.md) is an exception, which was found only after both had been merged. It replays
records that the primary has not verified, so one bit flip before a long tick failed a reproducible jar. A difference is now final only for a
record in the log. `BlockedTickTest` reproduced the failure.

That correction gave an unlogged record one more replay and the run another attempt, so a jar with one difference before a long tick ended
`COMPLETED` (1 of 8 seeds). The mismatch is now deferred until the primary has verified its state: corrupt memory discards the ticks, and intact
memory fails the run. The cost is that a bit flip just before a tick that never returns leaves the last unverified ticks uncommitted.

The test of a single difference first changed only the reported digest. In 18 of 192 runs a checkpoint of that tick recomputed the true digest, and the
ticks were discarded as corrupt before any replay. A jar cannot cause that, because the engine derives both digests from one state. The test now
changes the capture's digest too, and separately a count.

## Verification before the report

The two corrections above left a third case. If a shard migrates, both primaries may report the same tick. The barrier treated a difference
between these reports as unconfirmed, and a jar that agreed in the next attempt completed: 2 of 30 seeds on three machines. All three cases
have one cause: a result left its executor before the memory was verified, so a difference could be a bit flip.

| Option | Verdict |
|---|---|
| The coordinator waits for both primaries' verifications | Not built. A demoted or crashed primary has no executor left to verify, so a takeover stays ambiguous |
| Fail unless a worker reports corrupt memory | Not built. A bit flip and a crash within 100 ms would fail a reproducible jar |
| **The primary verifies in the tick's task** | Chosen, for runs that replay all ticks. An [earlier estimate](verification-before-commit.md) is 0.1 ms per shard and tick; a jar adds one call to its process |

Every difference is then final wherever it shows, and the deferred mismatch is deleted. A search for other paths that dropped one found these:

| Path | Change |
|---|---|
| The barrier: differing reports, positions, globals or deliveries | Fails the run |
| A model exception that the second attempt did not repeat | Fails the run. No corrupt neighbour can cause it any more |
| A replica with another history was replaced, and its mismatch withdrawn | `ReplicaStore.detectContradiction` reports it |
| The coordinator ignored the fault of a replica that it was about to replace | Only unconfirmed faults are ignored |
| A discard for another shard's corruption reopened the run without its faults | The worker retains the fault across generations |
| A recomputation that differed from the committed ticks was repeated | The tick is suspect at once, unless the recomputation itself failed |

A difference is still lost if the only process that has seen it, or its epoch, ends before the commit log stores the failure. That equals a
crash just before the comparison. A recomputation is compared with the committed ticks, but its own sampled audits keep their second attempt.

`BlockedTickTest` required that some seed hide a bit flip from a blocked primary. With replays none can, so that case now requires that all eight seeds detect it.

## Setup rounds

The terms of setup rounds were computed once, so a predicate or classifier that differed only there left a wrong threshold in the globals,
which both executions then used.

| Option | Verdict |
|---|---|
| The coordinator asks the second executor too | Not built. That executor must reach the barrier's tick before every round, and without spare memory every tick of a selection would need a rebuild |
| The primary adds the rounds that it has served to its next record | Not built. After a migration or takeover the new primary does not know them |
| **The release and the record carry each round's globals and the hash of the shard's term** | Chosen. Every execution of the tick repeats the rounds, and a tick with rounds wakes all shards. Positions and the record's version are unchanged |

The primary repeats its own terms too, because its predecessor may have computed them, so a term is computed three times. That cost was not measured.
An executor that has already executed the tick answers a new coordinator with the outcome, and reports no hash. If another shard had not executed
it, that shard's repeated term is checked instead of its original one.

## Cost

`EdgeDrawModel` on 3 million people in 16 shards (583 MB of executors), alternating, with seeds 1 to 3. The digests of each pair
were equal. Other work kept the load of the 32-core machine at 90 to 175, so the wall times are only indicative. CPU time is that of
the workers and their children, including start-up and compilation.

| Case | `"sampled"`: wall; CPU (s) | `"replay"`: wall; CPU (s) | CPU ratio |
|---|---|---|--:|
| One worker, 4 threads, 4 GiB, 400 ticks | 48, 34, 51; 116, 104, 147 | 97, 107, 162; 209, 239, 339 | 1.8 to 2.3 |
| The same with 760 MiB: rebuilds only | 48, 35, 51; 113, 106, 152 | 108, 145, 194; 250, 330, 410 | 2.2 to 3.1 |
| Three workers, 2 threads each, 150 ticks: standbys | 32, 28, 33; 128, 129, 112 | 41, 43, 52; 189, 179, 178 | 1.4 to 1.6 |

A local sweep of 16 runs of 200 ticks on 200,000 people, on 4 shared cores, took 101, 172, 20, 30, 46 and 27 s with `"sampled"`,
and 180, 67, 38, 101, 69 and 37 s with `"replay"`. The median ratio is 1.6, and the noise is larger than the effect.

The mean commit lag of the first pair of replayed runs was 0.4 s with second executors, and 12 s with rebuilds.

## A shard without another in its JVMs

Static state was the same in two JVMs that each held only that shard: on a worker with one shard and no standby, or with a standby on an otherwise
idle machine. A simulated static counter was committed in 7 of 8 such layouts, and 6 of those runs completed. Even one shard is affected,
because a restart resets the counter in both JVMs.

| Option | Verdict |
|---|---|
| Another order of vertices | Not built. The order of signals and output rows follows it, and positions hash their bytes |
| Compare the objects that static fields reach before and after a tick | Not built. It would refuse harmless caches |
| Roll back the early work of the second executor | Not built. It omits tick 0, edge functions and vertices that signals wake |
| **One JVM executes each tick twice** | Chosen. The worker rebuilds its second executor, or swaps the primary once more, so it takes no further memory. An idle standby does not count for the commit |

A sweep of 693 simulated layouts with 2 to 7 shards then still committed the counter in 28, because both JVMs took the shards in the same order:
all primaries were on one worker and all standbys on another, or all primaries had started in the first JVM. So shard 0 of a graph with fewer than 8 shards
is always repeated, and the sweep now commits it in none. Doing that for every graph would make each commit wait for a rebuild and for the start of one more JVM. With 8 or more
shards, the other order follows from placement and scheduling, and is not enforced.

With one shard of 200,000 active vertices, 2,000 ticks took 41, 37 and 36 s instead of 29, 29 and 26 s, alternating on three shared cores, with
equal digests. That includes the start of the local cluster. Graphs have 256 shards by default, and then no worker is affected.

## Stored runs

Releases 0.1.0 and 0.2.0 stored their default, `verify = "sampled"`, in every scenario, and forks inherited it. A fork now gets `"replay"` unless it sets
`verify` itself. An unfinished stored run continues as it was submitted, with a `verified_tick` of -1.

## Not covered

No number of executions finds static state that all of them leave equal. If the first vertex that a JVM updates stores a value for all later ones, a shard
without another in its JVMs always sees its own, while the reference engine gives it that of shard 0. Only `tickgraph verify` executes all shards in one JVM.
