# A restarted coordinator exhausted the leader's heap

**Found by** the independent test of the commit log, by a model.

**Symptom.** With a state of 234 MiB and a network of 100 Mbit/s, the restart of a follower ended the leader with `OutOfMemoryError`.

**Cause.** Each read of a coordinator without a state was answered with a new encoding of the whole state. The requester gave up after 2.5 s and asked again, while the earlier transfers continued.

**Fix.** A reply now only says how far the leader is. `UpdateReceiver` then fetches the state once for all waiting requests, and the leader sends one state at a time. A limit on the leader alone was
the first idea; a refused write would then have been appended again at every retry, and a retry during decoding would have started a second transfer.

**Test.** `StateTransferTest`.

**Cost.** Two more round trips when a coordinator needs the whole state. Coordinators that start together receive it in turn.
