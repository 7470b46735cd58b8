# A graph with a manifest above 15 MiB imported, but could not be uploaded

**Found by** the independent test of the importer, by a model.

**Symptom.** A graph with 250,000 labels of 64 characters imported, and was then refused with "The request needs 17001478 bytes in
the commit log".

**Cause.** The whole manifest was one command of the commit log, which has at most 15 MiB. The importer's limit of a manifest is
64 MiB.

**Fix.** The registration is proposed [in parts](large-finished-runs-block-submissions.md). Moving the labels to a blob was
rejected, because it changes every reader of a manifest. The list of graphs parses manifests within a `ManifestBudget`.

**Test.** `LargeManifestTest`.

**Cost.** The manifest counts toward the 256 MiB of the commit log, and each run sends it to its workers.
