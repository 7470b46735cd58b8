# `verify = "all"` hung or was ignored without a cluster

**Found by** the independent test of the clients, by a model.

**Symptom.** `run` waited without limit for a second machine. A local `sweep` of a built-in model executed each run once.

**Cause.** The temporary cluster always had one worker, and the local sweep repeated only jars.

**Fix.** Such a `run` starts two workers with different machine labels. A sweep repeats each run in its child JVM, and starts it
again after a difference, as after a bit flip.

**Test.** `LocalVerificationTest`.

**Cost.** Those commands now pay for the second execution.
