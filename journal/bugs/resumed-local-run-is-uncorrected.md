# A local run resumed with an earlier release's results

**Found by** the independent test of the untried leads, by a model.

**Symptom**. A `run` of 0.2.0 was killed while writing its results. Repeated after the upgrade, it wrote the uncorrected
results with exit status 0.

**Cause**. The hash in `.cluster-HASH` omitted the scenario's format version.

**Fix**. It covers the whole resolved scenario, so the command starts a new run and leaves the old directory.

**Test**. `LocalRunTest.resumesAfterCommandIsKilled` requires that directory name.

**Cost**. An interrupted local run starts again after an upgrade.
