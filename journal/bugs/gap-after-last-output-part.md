# A gap after the last output part was not noticed

**Found by** the fix of [overlapping repairs](overlapping-output-repairs-drop-rows.md), which left it open.

**Symptom.** If a repair under an earlier format had removed the last parts of a run without a later snapshot, as after a
cancellation, `results` exited with 0 and without those rows.

**Cause.** Ticks without rows have no part either, and a retired run keeps no frontier that tells the two cases apart.

**Fix.** A live run is now checked against its frontier, and keeps the answer in its parts when it retires. For any other such run of an earlier release, the first request for the outputs
recomputes the ticks after the last part. The delivered parts, or else that last one, extend to the last tick, which records the answer.

Having the leader do that was rejected: an upgrade would recompute every cancelled or evicted run whose epidemic had died out, read or not.
Recomputing a snapshot for its frontier was rejected too, because later exports displace it.

If the run has suspect ticks or a jar that was executed once, or its recomputation fails or lacks resources, nothing stored can decide the question. Withholding would make intact results
unreadable, so the rows are served, and `results` names the ticks that may lack some.

**Test.** `OutputCoverageTest.findsGapAfterLastPartWithoutASnapshot` and `findsGapAfterLastPartOfALiveRun`;
`StoredDataRoutesTest.recomputesTicksAfterLastPartOfAnEarlierRelease`.

**Cost.** The first `results` of such a run waits for one recomputation from its nearest snapshot, even if nothing is missing.
