# Runs of descending size ended a worker

**Found by** the independent test of the core, by a model.

**Symptom.** A worker with 256 MiB of heap got a run that filled the limit for executors, and then runs of a quarter, a sixth, an eighth of it, and so on.
Each was admitted, and the worker exited with `OutOfMemoryError` at about the twentieth.

**Cause.** `PinnedHeap` guaranteed the n-th run 1/2n of the limit, however far the others exceeded it. That harmonic series has no bound.

**Fix.** The guaranteed parts come from a reserve of half the limit, and a run gets at most half of what remains of it. A plain cap on the sum was rejected,
because one run with sparse traffic may count with three times the limit and would then block every other.

**Test.** `PinnedHeapTest.boundsTheSumOfRunsThatEachTakeAllTheyMay`.

**Cost.** Beside a run that fills the limit, later large runs wait sooner.
