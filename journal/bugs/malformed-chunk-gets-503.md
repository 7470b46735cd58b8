# A malformed chunked body got status 503

**Found by** a review of the HTTP API, by a model.

**Symptom.** A client would repeat a request that can never succeed.

**Cause.** Jetty reports a malformed chunk as an early end of the body, and every `IOException` gives 503.

**Fix.** An early end of a body without `Content-Length` gives 400. With that header it remains a failed connection.

**Test.** `LargeManifestTest.refusesMalformedChunkedBody`.

**Cost.** None.
