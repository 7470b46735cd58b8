# The first run of the queue could not pre-empt a run that had overtaken it

**Found by** a review of the queue, by a model, and the independent test of the engine, which saw a large run stay first in the queue.

**Symptom.** After the earlier runs had ended, a large run waited for as long as a later, small one executed.

**Cause.** There were two. A run that started by pre-empting a lower priority did not count as backfilled, although it overtook
the blocked runs of its own. And a backfilled run records only the first run that it overtook; while that one stayed queued without
being first, as after a change of its priority, no other could pre-empt it. The tester's observation has no script, and may instead
have been a small run that was admitted earlier, for which a large one rightly waits.

**Fix.** Only the pre-emption of an equal or higher priority, which could form a cycle, exempts a run from yielding. The first
run of the queue may pre-empt every later backfilled run of its priority. Recording all overtaken runs was rejected, since it enlarges every record.

**Test.** `AdmissionTest.runThatPreemptedALowerPriorityYieldsToTheRunThatItOvertook` and
`backfilledRunYieldsToTheFirstRunIfTheOvertakenOneStaysQueued`.

**Cost.** More backfilled runs are pre-empted.
