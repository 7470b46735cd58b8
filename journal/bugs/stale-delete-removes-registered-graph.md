# A delayed deletion removed a graph that was registered later

**Found by** the independent test of the commit log, by a model.

**Symptom:** `DELETE /graphs/ID?sequence=N` returned 204 and removed a graph that was registered after N.

**Cause:** only a deletion advanced the graph's fence. Likewise, a request whose effect the state already had proposed nothing, so
an abandoned `resume` could follow a confirmed `pause` of a paused run.

**Fix:** from format version 4 a registration advances the fence. A pause, resumption, priority change, drain, registration or
deletion that changes nothing commits `AdvanceFence`.

**Test:** `StoredDataRoutesTest.refusesDeletionThatPrecedesARegistration` and `refusesResumptionThatPrecedesARepeatedPause`.

**Cost:** one commit for each such request.
