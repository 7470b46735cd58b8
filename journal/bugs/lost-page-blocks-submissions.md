# A lost page of finished runs blocked submissions

**Found by** a review of the commit log, by a model.

**Symptom.** While no live process held a page of finished runs, every submission got 503. Every coordinator and three
workers normally hold each page. A page that was slow to fetch also delayed the requests for all others.

**Cause.** The request id may belong to a run of that page, and a repeated request must not start a second run. The page was fetched under the
lock that bounds the heap of decoding.

**Fix.** The commit log keeps a hash of 20 bits of each such request id, and a submission reads only the pages that have its hash. The leader adds the hashes
to the pages of earlier releases. Pages are fetched outside the lock. Hashes of 32 bits exceeded the limit of `OffloadingTest` for the state's size.

That passed the test, but `tickgraph run` still failed on real processes: it asks for its graph, whose count of runs also read every page. The count now comes from the commit
log. The list of all runs cannot be complete without the page, so its error names the page's runs, and `delete` now removes such a run without reading it. The page
goes with its last run, which also lets drains and the deletion of blobs continue.

**Test.** `LostPageTest.acceptsSubmissionWithoutAPage`, which also checks that a repetition waits;
`CatalogSimulationTest.recordsRequestHashesOfPagesFromAnEarlierFormatVersion`. The lock has no test.

**Cost.** 3 bytes of the state per finished run. While a full page is lost, one of 4,096 new request ids still gets 503, as do its own runs and the list of all runs, and so sweeps, until those runs are deleted.
