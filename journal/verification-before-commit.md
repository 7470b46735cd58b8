# Verifying memory before a commit

## Problem

A flipped state bit was found only at the shard's next checkpoint. In one trial 74 wrong ticks were committed before that,
and the run failed. Copies of graph files were hashed when they were read, and never again.

## State

| Option | Verdict |
|---|---|
| Verify after every tick, before the report | Not built. About 0.1 ms per shard on a tick of 2 to 3 ms, all of it on the critical path |
| Statuses carry a verified tick, and the commit rule waits for it | Not built. An unverified record would already be on three disks, and a new coordinator or a takeover would need rules to tell it from a verified one |
| **A primary keeps its records outside the log until it has verified its state** | Chosen. Durable implies verified, so the commit rule, replicas and recovery are unchanged |

Records left a worker every 100 ms before. That timer now starts a round in which each primary verifies when it is idle, or
after one more tick, and the records leave when the round ends. Large records, ticks above 50 ms and the final tick are
verified at once. The rounds later became turns; see `background-traffic.md`.

A failed check discards the uncommitted ticks of all shards, because other shards have consumed batches that may be wrong.
The existing change for that counts a second fault as a recurrence and fails the run. Its rule could not be altered, since
stored commit logs are applied again at a restart, so corruption got a change of its own.

## Globals from an unverified result

"Durable implies verified" holds for a shard's own state, not for its inputs. A random seed showed this. After a flip, shard 1
reported wrong counters for tick 65. The other shards executed tick 66 with the resulting globals, verified their state and
logged it. The worker was killed before the fault was reported, and the coordinator changed. The new epoch executed tick 65
correctly, and accepted the replayed reports of tick 66, because the barrier compared signals but not globals. That model
did not read the counters, so only the committed positions were wrong, and a recomputation failed the run at tick 111. A
model that reads them would have committed a wrong state. The first guess, a position that depends on a restore from a
checkpoint, was wrong; printing the terms of every position's hash found the tick.

| Option | Verdict |
|---|---|
| Log a tick only when all shards have verified the one before | Not built. Another round trip before every commit |
| The worker compares each release with its logged inputs | Not built. A second place that decides what continues the history |
| **A report carries the hash of its globals, which the barrier compares** | Chosen. 8 bytes per report; a difference discards the uncommitted ticks |

Setup rounds had a similar gap, found by reading the code. Selections made their terms depend on the state, and no replay
recomputes a term. A worker now verifies the state before it sends one. The cost, one verification per shard and round, was
not measured.

## Graph copies

A copy of 28 MB cannot be read ten times a second, so some ticks are committed before a flip in it is found.

| Option | Verdict |
|---|---|
| A scrub on its own timer; after damage, recompute from a snapshot or tick 0 | Not built. Checkpoints would be newer than the last clean scrub, the recomputation takes as long as the run, and a crash before the scrub would lose the evidence |
| **A scrub as part of every checkpoint** | Chosen. Every checkpoint is then clean, and the ordinary replay checks all later ticks, also after a crash or a migration |

For the same reason a dropped executor needs no scrub: its successor has executed the same ticks on a copy that was checked
when it started.

The replay compares positions, which cover signals and output rows as well as the digest. A flip that changes a committed
batch but no digest therefore fails the run too. Continuing would need a second history for committed ticks.

## Cost

In CPU profiles of two workers of the main job, verifying the state took 2.0% of the compute threads' time. The scrub took
another 0.8% on a background thread, with a checkpoint every 250 ms of execution.

## Tests

The first test of a flipped edge expected a failed run, and the run completed: the simulation's shards are checkpointed every
eight ticks, so the flip was found before its commit. The test now runs six seeds and demands that exactly the wrong ticks are
suspect.

The regression test for a former primary with its own version of a committed tick used a bit flip, which can no longer reach a
log. It now uses a miscalculated digest.
