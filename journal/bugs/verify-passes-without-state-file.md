# `verify` passed a directory that had lost a state file

**Found by** the independent test of the untried leads, by a model.

**Symptom**. After `state-10.csv` was deleted, it exited with 0.

**Cause**. Nothing recorded that the file had been written.

**Fix**. `run.json` lists it under its checksum. The manifest cannot, because it must be byte-identical for `reference` and
`results`. Recomputation already checks the content.

**Test**. `DirectoryVerifierTest.namesMissingFile`.

**Cost**. A file that `export` adds later is still not recorded.
