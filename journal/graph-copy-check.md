# The check of a graph copy gates the commit, and a standby replaces it

## Problem

On 32 machines of 2 cores, 46% of the main job was a tail: in nearly every tick, one worker's compute phase took 30 ms longer than its
executors ([where-the-time-goes.md](where-the-time-goes.md)). Each worker also read all of its primaries' graph copies every 400 ms, since no
record entered the log before that check ([known-k2-graph-copy-flip.md](bugs/known-k2-graph-copy-flip.md)). A kernel that reads 1% of the rows in a
tick cannot pay for that.

## The cause

The first guess was that the check, at a higher priority, takes the compute threads' cores. But it is one thread, the other core would
drain the queue, and on 8 machines the compute threads had been 85% idle. The check also recurs every 8 ticks, whereas in the trace of the real machines a
worker's compute phases above 30 ms come in bursts:

| Ticks since the worker's previous slow phase | 1 to 3 | 4 to 10 | 11 to 40 | 41 to 160 | More |
|---|--:|--:|--:|--:|--:|
| Count | 9,940 | 7,597 | 3,155 | 4,532 | 343 |

That is the rhythm of checkpoints, which a worker takes in rounds. A capture waited until all of its shard's records were in the log, and the shard executed
no tick meanwhile. So each checkpoint of a primary waited for the running check, and then for one more that read every waiting copy. The shards did not wait
for a core at all. That trace has no checkpoint ticks; the evidence is this rhythm, the code, and the effect of removing the wait.

## Options

| Option | Verdict |
|---|---|
| Only lower the check's priority | The capture would wait longer |
| Let a checkpoint's capture skip the wait | Ten lines, but snapshots, jobs, handovers and throttled shards wait in the same way, and the cost remains |
| Checksums of the rows that a tick reads | Its cost follows the kernel's. Every read of a row, an offset, an id or an attribute needs one, also in a jar, and a forgotten read is silently unchecked. Not built |
| Check the pages that were read | 1% of the rows in a tick touches about a third of the 4 KiB pages, and 40 ticks touch all. An estimate; not built |
| Let deferred ticks commit unchecked, and check before they become verified | Weaker than before: a wrong tick would be committed. Rejected |
| **The commit waits for the check, and the log does not** | Chosen. No shard waits for a check, so it can run at background priority |
| **A tick that two machines have executed needs no check** | Chosen. Each has its own copy |

## Decision

A position may be committed if executors on two machines have reached it, or if one had reached it before its copy was found intact. Workers report
the latter as `graphVerifiedTick`, and `GraphChecks` applies the rule. Safety thus does not depend on when a worker checks. A local replay
shares its primary's copy and does not count.

The coordinator asks a primary for checks if the shard has no standby or a stalled one, while ticks are deferred, with `verify = "sampled"`, and whenever
only this rule has limited a commit, so that a lagging standby cannot stop commits. Otherwise only checkpoints, snapshots and the final check read the copy.
Checkpoints are already spaced so that this takes less than 5% of the execution time, so no further scrub was added.

A wrong record can now reach the log. A replay then differs, and the uncommitted ticks are discarded, as for a faulty processor. That would make both
machines suspects, and the event would not name the copy. So the coordinator stops commits, has the primary check its copy, and reports the difference only if the copy is
intact, or after 2 s. The first version waited for a check of a *completed* tick. Wrong signal totals keep a tick from completing, so their own timeout
of 2 s came first and named no machine; `MiscalculatingWorkerTest` found that.

The price is that durable ticks of a crashed primary are committed only after its successor has replayed them. A jar's tick with a second execution, and a setup term, still read
the whole copy in their own task.

## Measurements

One loaded machine with two workers on two pinned cores each, 8 primaries of 195,000 people and 8 standbys per worker, and ticks 200 to 900 of `endemic.toml`
with [the trace](../docs/tracing.md). All builds gave the same digests. One run each:

| Build | Tick, mean ms | 99th percentile | Commit after the tick, ms |
|---|--:|--:|--:|
| Before | 26.4 | 94 | 345 |
| The commit waits for the check | 21.1 | 54 | 249 |
| Also no check beside a standby | 21.4 | 58 | 190 |
