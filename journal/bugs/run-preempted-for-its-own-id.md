# A run's event said that it was pre-empted for itself

**Found by** the independent test of the queue's fixes, by a model.

**Symptom.** Run 1, pre-empted by its own export, had the event "Pre-empted for run 1".

**Cause.** A recomputation is named by the id of its target.

**Fix.** The event names an export, repair or recovery of this run, also where that lacks memory.

**Test.** `AdmissionTest.eventOfTargetNamesItsOwnRecomputation`.

**Cost.** None.
