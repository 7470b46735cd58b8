# One unreadable page of finished runs stopped all repairs

**Found by** a review of the code, by a model.

**Symptom:** in the simulation, a graph file that no worker held was never copied back while a page of finished runs was missing.

**Cause:** the leader skipped all blob maintenance unless it knew every reference, which only deletion needs.

**Fix:** after 10 s it repairs the blobs that it knows, and deletes none.

**Test:** `CatalogSimulationTest.repairsGraphAndDeletesNothingWithoutAPage`.

**Cost:** none. While the page is missing, submissions are still refused with 503, because their `request_id` may be on it. Every
coordinator and three workers hold a page.
