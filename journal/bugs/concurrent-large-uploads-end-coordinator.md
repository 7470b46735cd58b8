# Concurrent uploads of a large manifest ended a coordinator

**Found by** the independent test of the fixes to the commit log, by a model.

**Symptom** Six clients uploaded a graph with a manifest of 58 MB at the same time. The coordinator exhausted its heap of 2 GiB and exited.

**Cause** Since large commands are committed in parts, a manifest may have 64 MiB. Each registration holds the body, its text, the
parsed manifest, the record and the encoded command, and nothing limited the number of concurrent registrations.

**Fix** A registration reserves its `Content-Length` in a `ManifestBudget` before it reads the body, so large ones run one at a time while
small ones continue. That budget is not the one of listings, since a registration may wait for its client or for replication.
`GET /graphs/GRAPH_ID` also copied the whole manifest for each request, and now streams it.

**Test** `LargeManifestTest.readsOneLargeManifestAtATime`.

**Cost** On one coordinator, a registration above 4 MiB, or of unknown length, waits for other such registrations, including the replication of their files.
