# A sweep took a full disk for an outage

**Found by** the independent test of the clients, by a model.

**Symptom**. It repeated "Still waiting" with "No space left on device" until it was killed.

**Cause**. The HTTP client wrote the downloaded file, so a write error looked like any failed exchange.

**Fix**. `Endpoint.downloadFile` writes the file itself, and reports its errors as not retryable.

**Test**. `ClusterClientTest.doesNotTakeFullDiskForOutage`.

**Cost**. One more copy of each downloaded buffer.
