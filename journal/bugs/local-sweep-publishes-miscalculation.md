# A local sweep published a miscalculated run

**Found by** the review of the [default standbys](../default-standbys.md).

**Symptom.** With default settings, a wrong digest, counter or output row of a built-in model reached the results, with exit status 0.

**Cause.** A sweep without a cluster repeated only the runs of jars and of `verify = "all"`. Checksums reveal a flipped bit, but not a
wrong computation.

**Fix.** `LocalVerifier` [repeats every run](../sweep.md#the-second-execution) before its results are published. A run that differs starts again.

**Test.** `MiscalculatedSweepTest` alters one tick of the first or second execution.

**Cost.** The executors' time doubles.
