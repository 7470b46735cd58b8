# Stopping a worker counted as a crash of the jar

**Found by** a review of the jar processes, by a model.

**Symptom** After one earlier crash, the shutdown of a worker made the loss of an executor recurrent. That fails the run if the
event loop still reports it.

**Cause** `JarSupervisor.close` killed its children with the default cause, which blames the model.

**Fix** A shutdown is a cause of its own, and never counts.

**Test** `IsolatingEngineTest.countsShutdownOfWorkerAsNoCrash`.

**Cost** None.
