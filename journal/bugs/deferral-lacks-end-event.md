# A deferral had no end event after a recomputation

**Found by** the simulation's invariant that `verification` events alternate, in `DeferredVerificationTest.verifiesDeferredTicksAfterFault`.

**Cause.** A new epoch assumed that the last event had announced a deferral exactly if ticks were deferred. After the loss of all
replicas, the recomputation verifies those ticks without an event. `verified_tick` and all results were right.

**Fix.** A new epoch reads the last `verification` event. One that starts a deferral has the lagging shard, and one that ends it has -1.
