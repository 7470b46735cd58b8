# Concurrent large JSON bodies had no budget on a coordinator

**Found by** a review of the coordinators' memory, by a model.

**Symptom.** Any number of submissions of up to 64 MiB were read and parsed at once. A coordinator ends when its heap is full.

**Cause.** [The budget for manifests](concurrent-large-uploads-end-coordinator.md) covered only the registration of graphs.

**Fix.** `BodyBudget` reserves every other JSON body above 64 KiB, or of unknown length, until its request has ended.

**Test.** `LargeManifestTest.readsOneLargeManifestAtATime`, for `/api/v1/runs`.

**Cost.** Bodies above 4 MiB or without `Content-Length` wait for each other on one coordinator.
