# A sweep's file override discarded a grid value

**Found by** the independent test of the clients, by a model.

**Symptom**. Rows labelled with transmissibility 0.0 and 0.2 were the same run, with the file's 0.05.

**Cause**. Keys were sorted as text, so `X.key` preceded `X_file`, which replaced it. The check for conflicts did not know
that `X_file` sets `X`.

**Fix**. Both use the key that an override replaces. A file is applied before the keys inside it, and a scenario's file that
would replace a varied key is refused.

**Test**. `SweepFileTest.appliesFileBeforeTheKeysInsideIt` and `refusesInvalidInputWithItsLine`.

**Cost**. None.
