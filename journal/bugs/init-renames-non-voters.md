# `cluster init` renamed running non-voters

**Found by** a review of the operator's tools, by a model.

**Symptom.** Removing the first non-voter gave its name to the second, and the second's name to an added one.

**Cause.** Default names followed from the position.

**Fix.** A non-voter keeps the name of its host and port, and a new one skips the kept names.

**Test.** `ClusterInitializerTest.nonVotersKeepTheirNamesAndEachChangeHasANewRevision`.

**Cost.** None.
