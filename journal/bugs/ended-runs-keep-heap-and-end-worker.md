# Ended runs kept their executors on the heap, and ended the worker

**Found by** the independent test of the fixes, by a model.

**Symptom.** On a worker with a heap of 256 MiB, runs whose executors took 111 MB each were submitted one after the other. The third ended the worker with
`Java heap space`. The executors of a completed run stayed reachable for about a minute.

**Cause.** `TaskScope` guarded a timer's callback with a check of `isClosed`, but left it in the event loop's queue. `SnapshotWriter` and `SignalHeap` have timers
of 60 s whose callbacks lead to the whole `WorkerRun`. `PinnedHeap` had meanwhile given those bytes to the next run.

**Fix.** The queue, and the blob store for its listener, get a holder that `TaskScope.close` clears. This covers every timer of every scope, also on coordinators.
The empty timer still fires, so the order of simulated events is unchanged. Cancelling it would have needed a new method in every `Environment`.

**Test.** `TaskScopeTest.releasesPendingCallbacksWhenItIsClosed`.

**Cost.** An entry in a hash set for each pending timer; not measured.
