# A repeated request id returned an earlier release's results

**Found by** the independent test of the untried leads, by a model.

**Symptom**. After an upgrade, `run --request-id` wrote the 628 deaths of release 0.2.0, where `reference` gives 68.

**Cause**. The comparison of inputs deliberately omitted the scenario's format version, which selects the model rules.

**Fix**. `RepeatedRequests` compares the whole stored scenario, for forks too. The 409 for an earlier version names both
remedies. Refusing only runs with `correctedRules` was rejected, because a rule that is gated on the version changes results
without such a mark. Sweeps already hashed the version.

**Test**. `HttpApiTest.refusesRequestIdOfEarlierRelease`.

**Cost**. A script cannot attach by request id across an upgrade; it needs the run id.
