# A jar's output preceded the run id

**Found by** the independent test of the clients, by a model.

**Symptom**. `run=$(tickgraph run --detach ...)` captured a line that `configure` had printed.

**Cause**. The command configures the model in its own JVM.

**Fix**. `run`, `estimate` and `export` send stdout to stderr meanwhile.

**Test**. `VerifyCommandTest.printsOnlyTheRunIdOfJarThatPrints`.

**Cost**. None.
