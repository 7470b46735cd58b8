# The last ticks of an earlier release's failed run cannot be checked for lost rows (open)

**Found by** the fix for [a gap after the last output part](bug-gap-after-last-output-part.md).

**Symptom.** A repair under an earlier format could remove a run's last output parts. If the run has no later snapshot, and has failed or
cannot be recomputed, `results` serves the stored rows and names the ticks that may lack some.

**Cause.** Ticks without rows have no part either. Only a recomputation can tell the two cases apart.

**Fix.** None. Nothing stored decides the question, and withholding the rows would make intact results unreadable. Recomputing the committed
ticks of a failed run was not tried.

**Test.** The case `isRecomputable = false` of `StoredDataRoutesTest.recomputesTicksAfterLastPartOfAnEarlierRelease` has an expected failure.

**Cost.** None.
