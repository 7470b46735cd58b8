# No run started while the leader was cut off from the workers

**Found by** the independent test of client histories, by a model.

**Symptom.** The leader reached the other coordinators but no worker. A run stayed `QUEUED` with the reason "Starting.", and an export never finished.

**Cause.** Only the commit log's leader admits runs, by its own view of the workers.

**Fix.** If the leader has reached fewer than half as many workers as another coordinator for 3 s, `ActingLeader` gives its duties to the first by name of those that reach nearly all. That includes the repair of blobs,
which needs the same view. Moving the Raft leadership was rejected: it costs an election, and the same coordinator could win the next one. These duties already tolerate two coordinators that presume to lead.

**Test.** `CoordinatorPartitionTest.runStartsWhileTheLeaderReachesNoWorker`, and `ActingLeaderTest`.

**Cost.** None.
