# A run lost its priority for good after a disk was full for 80 s

**Found by** the independent test of the core, by a model.

**Symptom.** When the space was freed, a low-priority run pre-empted the high-priority one, which then waited behind every other run.

**Cause.** A [run whose stall has timed out](heap-stalled-run-preempts-others.md) is demoted until it commits, which a suspended run cannot do.

**Fix.** It is retried with its priority after 5 minutes, and the delay doubles. It is also retried once at a sign that the cause has
ended: its input exists again, or it lacked disk or machines while no run committed, and now one does. A short delay alone was rejected,
because each retry in vain takes the resources for 60 s.

**Test.** `AdmissionTest.preemptedRunIsRetriedOnceWhenAnotherRunCommitsAgain`, `preemptedRunIsRetriedWhenItsInputsReturn` and
`preemptedRunIsRetriedAfterADelayThatDoubles`.

**Cost.** A run that can never continue pre-empts lower ones for 60 s per retry. Without such a sign, a run that could continue waits for its retry.
