# A jar's process accepted a damaged graph file

**Found by** a review of the jar processes, by a model.

**Symptom** A bit that flipped in the worker's copy, or in a buffer, before the child had received it passed every later check.

**Cause** The child derived its checksum from the received bytes.

**Fix** It also compares their SHA-256 with the manifest. A checksum that the worker computes for the transfer would leave the time
between its own verification and that computation uncovered.

**Test** `IsolatingEngineTest.refusesGraphFileThatChangedBeforeItsTransfer`.

**Cost** One more SHA-256 of the graph file for each executor of a jar.
