# A coordinator votes without the histories that it could not fetch (open)

**Found by** the earlier work on [history offloading](history-offloading.md), which documented it.

**Symptom.** A coordinator that cannot fetch or store history blobs joins the voters after 30 s, so a history can have fewer
copies than the commit log. One seed lost a history after the disks of three coordinators were emptied.

**Cause.** `BlobCatchUp` gives up after 30 s without progress, so that a blob which is lost everywhere does not cost the cluster a
voter.

**Fix.** Not attempted. It would have to tell a blob without any holder from one that this coordinator cannot fetch.

**Test.** `StoredHistoryTest.coordinatorAwaitsHistoryThatOthersHoldBeforeItVotes`, expected to fail. It shows the vote, not the
loss.

**Cost.** None.
