# Runs waited for each other's executors on the heap

**Found by** a review of the workers' memory, by a model.

**Symptom.** A run that needed 60% of the [heap for fields](many-fields-end-worker.md) waited without end beside a paused run that held as much.
Two runs that started together could each keep a part, as with [output rows](unsealed-rows-deadlock-runs.md).

**Cause.** A refusal was an error of the worker's executors, which the scheduler does not see, and the refused run kept what it had.

**Fix.** A run gets heap only if all of its primaries on that worker fit. If they would fit alone, the refusal is a lack of memory, for
which the scheduler suspends a paused, stalled or lower run. Otherwise the reason names the limit, and the run takes nothing.

That alone was not enough: the coordinator retried every 2.6 s and resumed the run each time, so the stall never lasted the 5 s after which
the scheduler acts. The worker now reports the refusal for as long as it would recur.

**Test.** `HeapLimitTest.suspendsRunWhoseExecutorsTakeTheHeapOfAnother`, `PinnedHeapTest`.

**Cost.** A run that waits for the heap of other runs is `PAUSED` for memory, and its reason does not name the heap.
