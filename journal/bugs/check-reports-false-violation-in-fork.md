# `check` reported a violation in a correct fork

**Found by** the independent test of the untried leads, by a model.

**Symptom**. A fork that adds a counter violated P1 in tick 0, although `verify` confirmed it.

**Cause**. Counters were compared by position, and the shared ticks have only the parent's.

**Fix**. They are compared by name, and one that a tick lacks must be 0 in the reference.

**Test**. `ReferenceTickTest`.

**Cost**. None.
