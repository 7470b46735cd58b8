# A fork's request id ignored the parent

**Found by** the independent test of the clients, by a model.

**Symptom**. Forking run 2 with the request id of a fork of run 1 returned that fork, if the overrides hid the parents'
difference.

**Cause**. Neither the parent's id nor the ancestors' scenarios were compared.

**Fix**. Both are, and a difference gives 409.

**Test**. `HttpApiTest.bindsRequestIdOfForkToItsParent`.

**Cost**. None.
