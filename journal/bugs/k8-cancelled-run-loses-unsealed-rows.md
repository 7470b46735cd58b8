# A run with a failure lost its unsealed rows

**Found by** the work on [lost blobs](../lost-blobs.md).

**Symptom.** A cancelled run lost its replicas before its last rows were sealed, and its recovery failed twice. It then got a failure, and
those rows were never recomputed, even if the cause was transient. The tables of every failed run likewise ended at its last seal, and its
lost output parts made `results` fail for good.

**Cause.** A run with a failure recomputed no outputs, although a failure does not invalidate the committed ticks.

**Fix.** Only suspect ticks now prevent a recomputation. The leader repairs lost parts, and the unsealed rows of a completed or cancelled run,
with the usual growing intervals. A request for the outputs recomputes the unsealed rows of a `FAILED` run. While an attempt has failed twice or
lacks resources, the sealed rows are served as before, so a permanent cause withholds nothing.

Retiring the run without a failure was rejected: a completed run with missing rows would count as a success. Having the leader recompute the
rows of every failed run was rejected, because a sweep with a faulty model would execute twice, read or not.

**Test.** `FailedRecoveryTest.cancelledRunRecomputesUnsealedRowsAfterTwoFailedRecoveries`; `StoredDataTest.recomputesUnsealedRowsOfACancelledRunWithAFailure`
and `repairsLostOutputsOfARunWithAFailure`; `StoredDataRoutesTest.recomputesUnsealedRowsOfAFailedRun` and `servesSealedRowsOfAFailedRunThatCannotBeRecomputed`.

**Cost.** The first `results` of a failed run with unsealed rows waits for a recomputation from its nearest snapshot. A read does not recompute a jar
with `verify = "sampled"`, whose rows could differ.
