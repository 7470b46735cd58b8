# The last ticks of an earlier release's run with a corrected rule cannot be checked for lost rows (open)

**Found by** the fix for [a gap after the last output part](gap-after-last-output-part.md).

**Symptom.** A repair under an earlier format could remove a run's last output parts. If the run has no later snapshot, and has failed or
cannot be recomputed, `results` served the stored rows and named the ticks that may lack some.

**Cause.** Ticks without rows have no part either. Only a recomputation can tell the two cases apart, and a failed run had none.

**Fix.** The committed ticks of [a failed run are now recomputed](k8-cancelled-run-loses-unsealed-rows.md) like any others.

The warning remains for a run whose ticks this release cannot reproduce: one with a corrected rule, suspect ticks, or a jar that was executed once.
No fix is possible there. The earlier release deleted the rows, if there were any, a tick's summary does not count its rows, and another execution
would give the rows of another history. Withholding the stored rows would make intact results unreadable.

**Test.** `StoredDataRoutesTest.recomputesTicksAfterLastPartOfAnEarlierRelease`, with and without a failure.
`recomputesTicksAfterLastPartOfARunWithACorrectedRule` has an expected failure.

**Cost.** The first `results` of such a failed run waits for one recomputation.
