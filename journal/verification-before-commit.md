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
