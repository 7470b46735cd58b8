# One half-open connection hung a command for good

**Found by** the independent test of the clients, by a model.

**Symptom**. `wait` was still running after 150 s, with one lost response and 500 answered probes.

**Cause**. A request was abandoned only if a probe on another connection failed.

**Fix**. `IdleMonitor` observes both bodies. A request without data for 15 s, or 60 s for a blob, is repeated with twice the
timeout. This does not count toward `--retry-timeout`, because a live coordinator may need minutes to replicate a graph. A
deadline would have broken large transfers.

**Test**. `ClusterClientTest.repeatsRequestWhoseResponseIsLost`.

**Cost**. A slow request is sent a logarithmic number of times. A coordinator that answers probes but never this request is
still waited for.
