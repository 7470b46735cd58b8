# An abandoned upload registered a deleted graph again

**Found by** the independent test of the clients, by a model.

**Symptom**. A delayed first attempt of `graph upload` arrived after `graph delete`, and the graph was listed again.

**Cause**. The command sent the registration without the commit-log sequence that fences abandoned attempts.

**Fix**. It sends the sequence, as for every other reversible change.

**Test**. `ClusterClientTest.registersGraphWithCurrentSequence`.

**Cost**. One more request per registration.
