# A backfilled run starved all but the first run that it overtook

**Found by** the independent test of sharing, by a model.

**Symptom.** A run stayed first in the queue for as long as a later, backfilled run lasted.

**Cause.** A backfilled run records one overtaken run, and only that one could pre-empt it.

**Fix.** [Once that one has left the queue](older-runs-preempt-fair-share-backfill.md), it yields to every older waiting run of
its priority. A run that starts by pre-empting is still not marked as
backfilled, so no cycle arises. The stored record is unchanged.

**Test.** `AdmissionTest.backfilledRunYieldsToEveryRunThatItOvertook`.

**Cost.** Backfilled runs are pre-empted more often.
