# An abandoned resumption undid a later pause

**Found by** the independent test of the clients, by a model.

**Symptom:** a `resume` that a proxy had held took effect after a confirmed `pause` of the still paused run.

**Cause:** a request whose effect the state already had committed nothing, so the run's fence did not advance.

**Fix:** such a request [advances the fence](stale-delete-removes-registered-graph.md).

**Test:** `StoredDataRoutesTest.refusesResumptionThatPrecedesARepeatedPause`.

**Cost:** one commit for each such request.
