# An upgrade dropped the rows of a jar's run although one coordinator refused it

**Found by** the independent test of the operator's tools, by a model.

**Symptom.** With four coordinators, only the one that held the jar refused the upgrade. The others failed the run, and its 108
committed ticks had no rows.

**Cause.** [`UpgradeCheck`](upgrade-drops-unsealed-rows.md) left the decision to the coordinators that hold the jar, but the
others are a quorum.

**Fix.** The check no longer reads the jar. It refuses every jar's run with unsealed rows, so all coordinators decide alike.

**Test.** `UpgradeCheckTest.refusesUnsealedRowsOfAJarWithoutReadingIt`.

**Cost.** An unaffected jar's run with output rows must be paused before an upgrade.
