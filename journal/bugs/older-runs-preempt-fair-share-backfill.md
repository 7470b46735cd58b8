# Older runs pre-empted another owner's run that was ahead of them

**Found by** the independent test of the fixes of the engine and the queue, by a model.

**Symptom.** Behind a blocked large run, each queued run of a sweep pre-empted another owner's small run, which stayed at tick -1.

**Cause.** An [earlier fix](backfilled-run-starves-second-run.md) took every older waiting run for overtaken, but the queue is
ordered by the owners' shares.

**Fix.** Older runs count only after the recorded run has left the queue. Recording every overtaken run would be exact, but the
list grows with a sweep.

**Test.** `AdmissionTest.backfilledRunDoesNotYieldToOlderRunsThatWereBehindIt`.

**Cost.** When the recorded run starts, an older run that was behind may still pre-empt the backfilled one once, which then
returns to its position.
