# A run with a large shard stayed paused although it fitted

**Found by** the independent test of sharing, by a model.

**Symptom.** After a worker's loss, a shard of 69 MB found no room on three workers of 78 MB that used 40, 40 and 34 MB.

**Cause.** `PrimaryRule` looked only for a worker with room. Migrations need an operational plan, so nothing made room.

**Fix.** `RepackingRule` moves the run's other executors away from one worker, and applies the moves only if they end every
shortage. It is a greedy search over at most 16 workers, so a tight packing that needs chains of moves can still be missed.

**Test.** `RepackingTest.movesSmallPrimariesForALargeShard`.

**Cost.** The moved primaries replay their logs. The search runs only in plans with a memory shortage.
