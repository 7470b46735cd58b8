# A JVM that could not start made a valid jar invalid

**Found by** a review of the submission routes, by a model.

**Symptom** If the child JVM of a submission did not start, or a signal killed it, the client got status 400 and gave up.

**Cause** `ValidatorProcess` attributed every exit to the model.

**Fix** The child writes one byte before any code of the model. Without that byte, or after an external signal, the status is 503,
and the client tries again.

**Test** `ValidatorProcessTest`.

**Cost** A model that exits with the status of such a signal is refused only after the client's retry timeout.
