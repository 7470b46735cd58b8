# A scenario replaced the value in a sweep's label

**Found by** the independent test of the clients, by a model.

**Symptom**. A scenario's `model.seeds.1.count` ran with 500 under the labels `count = 5` and `count = 50`. Spellings such as
`model.transmissions.00.probability` also passed the check for conflicts.

**Cause**. Keys were compared as text, and only with keys that they contain.

**Fix**. They are compared as parsed paths. A key that replaces an entry of a varied value is refused; one that adds an entry
is not.

**Test**. `SweepFileTest.refusesInvalidInputWithItsLine`.

**Cost**. None.
