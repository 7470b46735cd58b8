# A KONECT size line of two numbers disabled the truncation check

**Found by** the independent test of the clients, by a model.

**Symptom.** A file with `% 3 4` and two edges was imported.

**Cause.** The pattern required three numbers.

**Fix.** It accepts two. A tab in SNAP's comment was suspected too, but was already accepted.

**Test.** `AmbiguousImportTest.comparesEdgeCountOfAnySizeComment`.

**Cost.** None.
