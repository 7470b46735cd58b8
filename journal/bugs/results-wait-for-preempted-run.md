# `results` of a pre-empted run with deferred ticks waited without end

**Found by** the script `results-wait-for-preempted-run`, before any release.

**Cause.** A pre-empted run has no executors to verify its [deferred ticks](../verification-policy.md), and the request for their verification started a
recomputation only for a retired run. If its user had also paused it, nothing ever did.

**Fix.** The request starts one for a pre-empted run too.

**Test.** `StoredDataRoutesTest.verifiesDeferredTicksOfARunWithoutExecutorsOnRequest`.
