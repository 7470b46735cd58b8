# A fork redrew everyone's susceptibility

**Found by** the independent test of the epidemic model, by a model.

**Symptom** A factor of nearly 1 listed before a drawn gamma factor gave 13,073 infections instead of 5,075.

**Cause** `FactorStreams` assigned the parent's random streams by position.

**Fix** It matches equal factors first, then factors whose parameters changed in place, then a single remaining pair, and
refuses anything else. Each stage is matched by the rule of its own version; with one rule for all, a new fork of a stored
fork would have redrawn the values again.

**Test** `ForkRulesTest.convertsInheritedValues`, `ForkRulesTest.refusesChangeThatCannotBeConverted` and
`continuesStoredForkUnderItsOwnRulesInNewFork`.

**Cost** Affected forks have other digests.
