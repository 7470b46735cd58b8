# A coordinator voted without the histories that it could not fetch

**Found by** the earlier work on [history offloading](../history-offloading.md), which documented it.

**Symptom.** A coordinator that could not fetch or store history blobs joined the voters after 30 s. An operator who replaced each
coordinator's disk after `Joined the voters`, while the workers were down, could lose a history.

**Cause.** `BlobCatchUp` gave up after 30 s without progress, so that a blob which is lost everywhere would not cost the cluster a
voter. It did not tell that case from a failed disk or link.

**Fix.** It now omits a blob only if no live process has held it for 30 s. The absence of a holder alone was not enough, because a
coordinator whose transport port is blocked sees no holder at all. So it also needs the inventories of enough other coordinators
for a quorum, which exists whenever it can join. The time is kept per blob, or new histories would postpone the vote without end.

**Test.** `StoredHistoryTest.coordinatorAwaitsHistoryThatOthersHoldBeforeItVotes`, which lost every copy without the fix, and
`coordinatorVotesWithoutAHistoryOnlyIfAQuorumReportsNoCopy`.

**Cost.** A coordinator whose disk cannot hold the histories does not become a new voter. Its stored log still votes if the others
have no quorum.
