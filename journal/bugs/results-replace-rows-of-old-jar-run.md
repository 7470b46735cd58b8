# The first `results` after an upgrade replaced an old jar's rows

**Found by** the independent test of the fixes of stored data, by a model.

**Symptom.** A cancelled run of 0.1.0 whose jar wrote the machine's time zone into rows got other values in its last part, with
exit status 0.

**Cause.** [The check for a gap](gap-after-last-output-part.md) recomputed from the start of the last part and replaced it. A
recomputation compares digests and counters, not rows.

**Fix.** It recomputes only the ticks after that part, and never for a jar whose ticks were executed once, since that could also
mark them suspect.

**Test.** `OutputCoverageTest.keepsTheLastPartIfTheTicksAfterItHaveNoRows` and `recomputesTheEndOfAJarOnlyIfItWasExecutedTwice`.

**Cost.** A gap at the end of such a jar's run is named as possible, not repaired.
