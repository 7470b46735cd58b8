# A run that no worker could hold turned off the standbys of all other runs

**Found by** the independent test of the core, by a model.

**Symptom.** A run of low priority was paused, because one shard exceeded the memory of every worker. A small run beside it committed 13,219 ticks with
`verified_tick` -1, although 85% of the memory was free.

**Cause.** Standbys yielded on every worker of a run that was stalled for memory, or that lacked it for an evacuation, whether or not their memory could help it.

**Fix.** They yield only if `StandbyMemory` finds that the workers may hold that run beside the other runs' primaries. A stall for
[heaps that are too small](heap-limit-run-never-resumes-after-worker-restart.md) makes none yield. Yielding on trial for a limited time was rejected, because
`verified_tick` does not resume after a gap.

The same tester saw the opposite: a run that its user had paused kept its standbys, and an executing run had none. The paused run's now yield while a worker of
an executing run cannot hold twice the memory of its primaries. That takes a moment, in which the executing run may commit its first ticks after one execution.

The condition for a stall is necessary but not sufficient. Standbys still yield in vain if fragmentation, or the heap of other runs' primaries, keeps the run paused.

**Test.** `StandbyYieldTest`.

**Cost.** While a run lacks memory, each plan of another run sums the primaries of all runs.
