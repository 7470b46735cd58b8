# `verify = "replay"` continued a sampled run

**Found by** the independent test of the clients, by a model.

**Symptom**. A jar's run that was repeated with `replay` attached to the earlier `sampled` run, so no tick had its second
execution.

**Cause**. The comparison mapped `replay` to `sampled`, so that the default of 0.2.0 matched the later one.

**Fix**. Runs of [earlier versions no longer match](resubmission-returns-uncorrected-run.md), and `verify` is compared
like any other key.

**Test**. `VerifyCommandTest.bindsRequestIdToVerifyModeOfJar`.

**Cost**. None.
