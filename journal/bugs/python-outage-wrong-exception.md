# Python raised the base exception in an outage

**Found by** the independent test of the clients, by a model.

**Symptom**. Calls that use the command raised `TickgraphError` instead of `ClusterUnavailableError`.

**Cause**. Only exit status 2 was distinguished.

**Fix**. The outage is recognized by its message, since the documented exit status 1 also covers other failures.

**Test**. `test_wait_outlasts_the_loss_of_the_quorum`.

**Cost**. None.
