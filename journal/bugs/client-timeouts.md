# Clients waited too long, or not long enough

**Found by** a review of the clients, by a model.

**Symptom.** A command waited without limit for a request that live coordinators never answered. `run` ended in an outage between
its first response and its submission. Python's `wait_for_completion(timeout_seconds=2)` took 30 s in an outage, and a response
that needed over 16 s never arrived.

**Cause.** The idle timeout doubled without a limit. Only the wait for a submitted run was repeated. Each of Python's polls had
the whole retry timeout, which also ended a slow request.

**Fix.** A request is abandoned after 16 minutes without data. `run` without `--detach` repeats its upload and submission, with
one request id. A poll ends at the wait's deadline, and a request continues for up to 30 minutes while a coordinator on which it
timed out answers a probe.

**Test.** `ClusterClientTest.abandonsRequestThatNoCoordinatorEverAnswers`,
`ClusterCommandsTest.runOutlastsOutageBeforeItsSubmission`, `test_timeouts.py`.

**Cost.** `run` also waits, and says why, while its submission gets status 503 for lack of workers.
