# `cluster start` through another path broke a running cluster

**Found by** the independent test of the operator's tools, by a model.

**Symptom**. Through a bind mount it exited with 0 and wrote new ports, so no client reached the cluster.

**Cause**. Processes are found by a hash of the path, and the locks of their data directories were not consulted.

**Fix**. The command refuses, before it writes anything, if a data directory is locked by a process that it cannot find. It
first waits for a killed process to release its lock.

**Test**. `LocalClusterTest.failsToStopProcessesThatItCannotFind`.

**Cost**. The refusal takes 6 s.
