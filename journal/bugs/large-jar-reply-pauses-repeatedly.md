# A jar's large result paused and resumed its run without end

**Found by** a review of the workers' heap limits, by a model.

**Symptom** One shard of a jar emitted 40 MB of rows in one tick, on a worker with a heap of 256 MiB. The run paused and resumed every 3 s, with
the reason that no worker had 1 MiB for the shard. Only the worker's log named the limit.

**Cause** `JarProcess` refused a reply above an eighth of the heap with an `OutOfMemoryError`. The worker reports that as a lack of memory, which ends
when the executor is loaded again, so each attempt resumed the run.

**Fix** The refusal is a local `ExecutorLostException`, as for a large setup round. The shard moves, or the run stays `RUNNING` and its reason names the
size, the limit and the remedy. The run does not fail, because a worker with a larger heap can continue it.

**Test** `HeapLimitTest.namesLimitThatResultOfOneShardExceeds`.

**Cost** The waiting run keeps its reservation, and repeats the tick every few seconds. During each attempt, the reason names only the shard.
