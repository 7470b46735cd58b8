# A resumed sweep took another run for its fork after a restoration

**Found by** the independent test of the fixes, by a model.

**Symptom.** Its tables had the results of the run that had reused the id.

**Cause.** That of [the other find](sweep-stores-other-runs-results-after-restoration.md).

**Fix.** The same.

**Test.** `ClusterClientTest.keepsEveryRequestToTheRunThatFirstHadTheId`.

**Cost.** The same.
