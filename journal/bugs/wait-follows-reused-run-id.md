# A wait followed another run after a restoration

**Found by** a review of the operator's tools, by a model.

**Symptom.** A command that outlasted the restoration of a backup reported the outcome of the new run with its id.

**Cause.** The clients polled by id alone.

**Fix.** They compare the request id and the time of submission with those that they saw first, and fail if either differs.

**Test.** `ClusterClientTest.waitFailsIfTheRunIdIsReused` and `test_wait_fails_if_the_run_id_is_reused`.

**Cost.** None.
