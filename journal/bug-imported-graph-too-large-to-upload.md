# A graph with a manifest above 15 MiB imports, but cannot be uploaded (open)

**Found by** the independent test of the importer, by a model.

**Symptom.** A graph with 250,000 labels of 64 characters imports, and is then refused with "The request needs 17001478 bytes in
the commit log". Nothing is lost.

**Cause.** The whole manifest is one command of the commit log, which has at most 15 MiB. The importer's limit of a manifest is 64
MiB.

**Fix.** Not attempted. The labels belong in a blob, which changes the stored format and every reader of a manifest. Refusing the
import would only weaken the limit, and would break `reference`, which accepts the graph. Until then, omit such a column from the
import or make it an integer.

**Test.** `LargeManifestTest.registersGraphWithManyLabels`, expected to fail.

**Cost.** None.
