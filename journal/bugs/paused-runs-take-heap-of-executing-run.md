# Waiting runs of low priority paused an executing run of high priority

**Found by** the independent test of the fixes, by a model.

**Symptom.** One worker's heap held 26 executors, and a run had 24. After four equal runs of low priority were submitted, the first was `PAUSED` for memory for 21 s.
This was a regression of the [planning within each heap](heap-limit-run-never-resumes-after-worker-restart.md).

**Cause.** The planner gave a run that did not fit as many primaries as its guaranteed part of the heap held, so the worker's all-or-nothing check passed.
The waiting runs thus held useless executors beyond the limit. `PinnedHeap` guaranteed a run only what it held at that moment, so the executor that an audit
discarded could not be loaded again. A small run within its guaranteed part could have had the same effect.

**Fix.** While the available workers together cannot hold all primaries of a run, the planner sees no free heap for it. It keeps the executors that are loaded:
if both dropped them, two runs that collide could retry without end, and the scheduler would see no lasting stall.

On a worker, a run now has a claim. The first grant raises it to all of the run's primaries there, and only a smaller placement or the end of the generation lowers it.
Other runs cannot take claimed bytes, so runs that start together no longer divide a heap into useless parts. A discarded executor's bytes are released at once,
since its next load can start before it is closed.

**Test.** `ExecutorHeapLimitTest.completesRunWithoutStallBesideRunsThatFitOnlyInPart` and `loadsNoExecutorOfRunThatFitsOnlyInPart`;
`PinnedHeapTest.reloadsDiscardedExecutorWhileTheLimitIsExceeded` and `keepsClaimedBytesFromOtherRunsUntilThePlacementReleasesThem`.

**Cost.** After the loss of a worker whose shards do not all fit elsewhere, none of them is rebuilt until all fit.
