# `read_table` returned ticks that became suspect during its wait

**Found by** a review of the clients, by a model.

**Symptom.** With `last_tick`, it waits for a running run's rows. If a tick was not reproduced meanwhile, it returned the rows
without an error.

**Cause.** It read the status only before the wait.

**Fix.** It reads the status again afterwards.

**Test.** `ClusterClientTest.refusesTableWhoseTicksBecameSuspectDuringTheWaitForItsRows`.

**Cost.** One more request for a run in progress.
