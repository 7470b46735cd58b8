# Read errors on one worker failed a run

**Found by** the independent test of recovery, by a model.

**Symptom** With 10% of the reads of one of three workers failing, a takeover failed the run for good. In one of two trials it
also marked three correct ticks suspect.

**Cause** Two failed restores, each followed by a successful check of the blocks, became an unchecked exception. Every such
exception was a fault of the whole run, dated by the committed tick that the worker had last heard of, and a fault at a committed
tick made that tick suspect.

**Fix** An exception without a known cause is now an executor error of that worker, like a jar's process that cannot start: the
shard moves, or the run waits and names the cause. That also covers loading the model. A fault now says whether two completed
executions differ, and no other fault marks a tick, not even a model exception in a replay, which an environment variable on one
worker can cause.

Waiting in every case would hang a run on an exception that every worker throws. So 20 consecutive failures of a primary at one
uncommitted tick, under one coordinator, fail the run without a mark. Read errors do not count. The first fix did not tell them from
decoding errors, so a checkpoint that no worker could decode made the run wait forever; `DamagedFileTest` showed that.

**Test** `WorkerExceptionTest`. It also requires that a run still fails if no worker can execute its tick or decode its
checkpoint.

**Cost** An exception that recurs everywhere takes 20 s or more to fail its run. A model that cannot be loaded on any worker
makes the run wait instead of failing.
