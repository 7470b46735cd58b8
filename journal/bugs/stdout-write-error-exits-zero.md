# Commands exited with 0 without their output

**Found by** the independent test of the clients, by a model.

**Symptom**. With stdout on a full disk, `run --detach` succeeded and a script continued with an empty run id.

**Cause**. `PrintStream` hides write errors.

**Fix**. `Main` checks the stream before it exits, and returns 1.

**Test**. `MainTest.failsIfStdoutCannotBeWritten`.

**Cost**. A pipe that its reader closes early also gives status 1.
