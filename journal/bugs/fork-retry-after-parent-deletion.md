# A repeated fork got 404 after its parent's deletion

**Found by** the independent test of the commit log, by a model.

**Symptom**. The client concluded that no fork existed, although it had completed.

**Cause**. The route required the parent before it looked up the request id.

**Fix**. It looks up the id first, and takes the parent's scenario from the fork's origin. If the deleted parent was a fork
that had executed none of the shared ticks, its scenario is gone, and the recorded overrides are compared.

**Test**. `HttpApiTest.bindsRequestIdOfForkToItsParent`.

**Cost**. None.
