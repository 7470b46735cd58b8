# A coordinator could fetch the state again and again

**Found by** a review of the commit log, by a model.

**Symptom.** If over 4,096 batches or 16 MiB were committed during a transfer, the leader no longer had the batches that continue
the transferred state.

**Cause.** Its retention did not depend on the size of the state.

**Fix.** For 5 minutes after a transfer starts, the leader retains 32 MiB plus the state's size. More is committed meanwhile only
if the link is slower than the commits.

**Test.** `StateTransferTest.retainsTheBatchesThatAreCommittedDuringATransfer`.

**Cost.** That much of the leader's heap.
