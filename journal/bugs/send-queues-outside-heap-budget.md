# Send queues kept spilled outboxes on the heap

**Found by** the earlier work on signal memory, by a model.

**Symptom.** None on real processes: [one attempt](known-k12-output-rows-end-worker.md) on six workers failed to exhaust a heap. A unit test shows both causes.

**Cause.** A queued frame referred to its outboxes, so 1 KiB for a slow peer kept a whole outbox after it had been spilled, while the budget counted only the
queued bytes. And each peer's queue could take half of the run's share, so the limit grew with the number of peers.

**Fix.** While a run has spill files, its frames have a copy of their batches. Half of the share is divided among the peers, with at least 1 MiB each.

**Test.** `BatchSenderTest`.

**Cost.** A spilling run copies what it sends once more. With a heap of 2 GiB and over 7 peers, large frames wait behind a shorter queue. Neither was measured.
