# One verification policy

## The problem

Release 0.3.0 executed a built-in model once on one machine, without spare memory, and after a standby's timeout. `verified_tick` then never advanced
again, so one takeover of a heavy shard left the rest of a two-day run unverified. Four modes were three booleans that 37 files combined, and four classes each
decided a part of the response to a fault. [One wrong answer](bugs/varying-mismatch-marks-no-tick.md) lay between them.

## Options

| Option | Verdict |
|---|---|
| Every commit waits for a local replay, as for a jar | [Tried](bugs/miscalculation-without-a-standby.md). Runs that fitted paused for heap, and nothing bounded the wait |
| Verify a gap by a recomputation from the last snapshot | Only where the logs are gone. It needs the memory of a second run, and repeats hours of ticks for a gap of minutes |
| Record which ticks each replay has covered, across coordinators | Rejected. A checkpoint may pass a gap before any replay does, and the gap then has no log |
| Keep checkpoints and snapshots behind the verified tick | Chosen |
| Every second executor is a standby that the planner places, also on the primary's worker | Not built. A worker has one replica per shard, and a shard without spare memory would still need the rebuild |

Only the first and the chosen one were built.

## Decisions

**One invariant.** No checkpoint is installed and no snapshot registered beyond a shard's verified tick. Every executor then starts from a verified state, so
"two executors have reached tick T" proves all ticks up to T, whatever crashed in between. The progress of each shard stays soft state. The commit log gains only
the number of deferred ticks. The replay of a takeover or a restart, and any recomputation, verify them at no further cost.

**Exports and forks needed no waiting code.** A deferred tick has no snapshot, so both start with a recomputation, which is its second execution. Only `results` waits.

**Two machines and two executions are different evidence.** A tick on which two machines agreed never becomes suspect. One that a single machine executed twice can: a
processor may repeat its error, and the machine that then differs would be the right one.

**A standby first.** The local replay starts only without a standby, or after one has made no progress for half of the commit's timeout. Starting it at every
suspicion, as for jars, would load a second executor for each shard of every paused worker. The second copy of the model is loaded on first use.

**Heap.** In the trial, a local replay's heap counted against later runs. It now has an account of its own, which no primary sees and which is given up at the next poll.

**Heavy shards without memory** can only share time: the primary is discarded and rebuilt. The coordinator starts all rebuilds together, since staggered ones would each stop
the barrier. The interval is 100 ns per byte of state, ten times the restoring. The checkpoint that follows a rebuild is just too late to be verified by it, so each rebuild
replays up to two intervals, and such a run takes up to three times as long as with `"sampled"`, not two. A capture at the end of the rebuild would remove that; it is not built.

**One function.** `FaultPolicy.selectAction` takes the policy, the kind of fault and a `FaultHistory`. Workers, the run's coordinator and the state machine call it. The coordinator now decides
when no commit is in flight, which removed its guess at whether the tick would be committed. `"all"` now discards at the first difference, like the default.

## What was removed, and what was not

| Mechanism | Now |
|---|---|
| Standby, and `LocalReplays` | The two executors of every policy but `"sampled"`, for jars and built-in models alike |
| Auditor, and its `Job.Replay` | Only for `"sampled"`. The other policies no longer audit, nor wait for a final audit |
| `StandbyRule`, the fault rules of four classes, the state in an event's text | Deleted |
| The half-rate pacing of `StandbyWait` | Kept. Without it, a standby as fast as its primary never catches up, and the log of its shard cannot be truncated meanwhile |
| `SecondExecution`, `BlockedTaskMonitor`, `PendingTask` | Kept. A blocked primary has not logged its last ticks, so no standby or local replay can execute them, and they would stay uncommitted |
| The repetition of a recomputation that had no standby | Unreachable for new commands; kept to apply the commit log of 0.3.0 |

## Wrong guesses

- One timeout per shard seemed to bound a commit gap. [The timeouts followed each other](bugs/drain-stops-heavy-commits.md).
- A live run seemed always able to verify itself. [A pre-empted one cannot](bugs/results-wait-for-preempted-run.md).
- A worker's verified tick was first to grow only. After a failover the new coordinator knows less, and the worker would never have rebuilt what it asks for.
