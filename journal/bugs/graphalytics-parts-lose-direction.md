# A Graphalytics graph in parts lost its direction

**Found by** the independent test of the importer, by a model.

**Symptom.** `calls.e.0` and `calls.e.1` were imported as undirected CSV, without the vertices of `calls.v`.

**Cause.** Format detection saw the extension `0`.

**Fix.** `NAME.e.N` is Graphalytics. The vertex list may be in parts too, which had the same fault.

**Test.** `PartsImportTest.detectsGraphalyticsParts`.

**Cost.** None.
