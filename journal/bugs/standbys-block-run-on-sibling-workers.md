# Standbys kept an admitted run paused if it used other workers of their machines

**Found by** the check `standbys-block-run-on-sibling-workers`.

**Cause.** The workers of a machine share its memory, but the demand for it named workers. The rule by which a paused run's standbys yield to those of an executing
run had the same defect, and also compared one worker's primaries with the limit of the whole machine.

**Fix.** Both rules name machines; see [the related takeover](standbys-block-takeover.md).

**Test.** `StandbyYieldTest.givesMemoryToRunOnOtherWorkersOfTheMachines`.
