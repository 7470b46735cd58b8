# The disk estimate of `results` omitted the file that sorts a large tick

**Found by** a review of the clients, by a model.

**Symptom.** From the code: the check could pass although the disk would fill during the download.

**Cause.** The estimate predates the external sort.

**Fix.** The sample's rows are scaled to the largest selected tick of the largest batch. If they exceed the heap limit of a tick,
their size in the temporary file is added.

**Test.** `ShardedResultFilesTest.filesFromShardsEqualThoseOfTheReference` checks the new term. It has no earlier version that
fails.

**Cost.** The estimate assumes that the file exists when the tables are complete, so it is too high if the largest tick is early.
It still omits the downloaded parts.
