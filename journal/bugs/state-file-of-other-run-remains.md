# A state file of another run remained beside new results

**Found by** the independent test of the untried leads, by a model.

**Symptom**. After `export 1` into a new directory, `results 2` exited with 0 there, and `verify` then failed.

**Cause**. The check for remaining state files was skipped without a manifest.

**Fix**. A `state-T` file in a directory without a manifest belongs to an unknown run, and is refused.

**Test**. `ResultDirectoryTest.refusesToLeaveTheStateOfAnUnknownRun`.

**Cost**. To have both in one directory, write the results before exporting.
