# Two jars executed in turn, and the second "waited for CPU"

**Found by** round 9 of [the independent check](../independent-check.md#the-timeout-of-round-9), by a model.

**Symptom.** A jar's run did not end within 600 s. It was queued for 500 s behind another jar, mostly with the reason "Waiting for CPU".

**Cause.** The first jar took all five machines, at 256 MiB each, although three suffice. That left 630 MiB of the 770 that the second
needed. The reason named the first shortage before any pre-emption, and slots are checked first; the second jar could have pre-empted their holders.

**Fix.** A jar takes a machine beyond its minimum only if the memory for another jar's minimum remains. The reason names what a run
still lacks after all the pre-emptions that it may cause. Shrinking a running jar's pool was rejected: its process stays on every worker with a replica.

**Test.** `JarAdmissionTest.furtherMachinesOfAJarLeaveMemoryForAnother` has the sizes of round 9, and
`AdmissionTest.namesTheResourceThatPreemptionWouldNotFree` the reason. The whole check was not repeated; rounds 11 to 13 passed without this fix.

**Cost.** Where memory is tight, a jar uses up to three machines fewer. A third jar may still wait.
