# Output rows ended the worker

**Found by** the earlier work on signal memory, which documented it; the independent test of sharing, by a model, wrote its
script.

**Symptom.** 500 MB of rows in one tick ended a worker with a heap of 384 MB.

**Cause.** Executors kept unsealed rows on the heap, and only later ticks were held back.

**Fix.** [Rows are spilled](unsealed-rows-deadlock-runs.md). The first fix reserved them in `PinnedHeap`, as for
[fields](many-fields-end-worker.md), and refused those beyond half of the heap. That turned the crash into a deadlock.

The send queues, which K12 also names, were [fixed later](send-queues-outside-heap-budget.md). One attempt to exhaust a heap through them failed. A dense
run of a million people completed on six workers with heaps of 384 MiB, which were stopped in turn for 350 ms.

**Test.** `HeapLimitTest.completesRunWhoseRowsOfOneTickExceedHalfOfTheHeap`.

**Cost.** That of the spilling.
