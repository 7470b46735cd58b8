# A sweep that outlasted a restoration stored the results of another run

**Found by** the independent test of the clients, by a model.

**Symptom.** A repeated sweep exited with status 0, and had a colleague's run as one of its forks.

**Cause.** After an outage it waited again for the id that it had listed at its start, and took the first status as that of its
run. A download likewise used the id alone.

**Fix.** `ClusterClient` remembers the `submitted_at` that it saw first under each id, compares each status with it, and [sends it
with every other request](python-run-acts-on-reused-id.md). That covers every command. The sweep fails, and can be repeated.

**Test.** `ClusterClientTest.keepsEveryRequestToTheRunThatFirstHadTheId`.

**Cost.** A command that starts by reading the inputs of a run makes one more request.
