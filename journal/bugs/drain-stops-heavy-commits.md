# A drain stopped the commits of heavy shards for up to 40 s

**Found by** the script `drain-stops-heavy-commits`: 8 shards of 192 MB move from four drained workers to four new ones.

**Cause.** Each shard had its own timeout of 10 s for a new standby. The handovers replace the standbys at different times, so the
timeouts followed each other within one commit gap.

**Fix.** A shard that begins to wait inherits the time for which the next commit has already been held up. The ticks that then pass are
[deferred](../verification-policy.md), and verified afterwards.

**Test.** `VerificationTrackerTest.timesOutOnceForAllShardsOfACommit`.
