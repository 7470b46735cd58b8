# An export on a machine that the run had excluded failed the run

**Found by** the independent test of the core, by a model.

**Symptom.** A run had identified and excluded a machine that kept miscalculating. An export of a tick that only one healthy machine had executed then failed the run, and
withdrew 1,400 right ticks. An export or a fork at a tick on which two machines had agreed failed itself.

**Cause.** The exclusion followed from a run's own discards. A recomputation is another run without any, so both of its attempts had primaries on the faulty machine.

**Fix.** A recomputation also excludes the machines that its target has identified, and those of the target's ancestors in the commit log, since a new fork has no discards.
A fork itself inherits nothing: its standbys identify the machine again, if it is still faulty.

Machines that are only untrusted are not inherited. Their ticks would need a standby, and an export long after two transient differences could pause for its memory.

**Test.** `MiscalculatingWorkerTest.recomputesSnapshotWithoutTheExcludedMachine`, for an export and for a fork.

**Cost.** Such a recomputation has one machine fewer, also after that machine's repair. Two recomputations on a faulty machine that is not excluded, as on a cluster of two, can
still make a tick suspect that was executed once.
