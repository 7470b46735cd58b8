# A fault test waited for a pause that a snapshot made unnecessary

**Found by** `DamagedFileTest`, which failed in one of three runs of all tests.

**Symptom.** After the logs on two workers were damaged, the run continued without the expected pause.

**Cause.** The workers were killed while the committed tick was that of an automatic snapshot, from which the shards were rightly
loaded. The test was wrong, not the system.

**Fix.** It and `WorkerFailureTest.recomputesShardAfterLossOfAllReplicas` kill the workers soon after a snapshot, as `ArtifactTest`
does. Their faults and assertions are unchanged.

**Test.** Those two.

**Cost.** Up to 5 s per case.
