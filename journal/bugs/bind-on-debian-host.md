# `--bind` with a real address was unreachable from its own Debian host

**Found by** a review of the operator's tools, by a model.

**Symptom.** The process started, but the processes of its machine connected to 127.0.1.1, where it did not listen.

**Cause.** Any `--bind` skipped the check of a host name that resolves to loopback.

**Fix.** Such a host with one real address is refused, with the two remedies.

**Test.** `BindAddressTest`.

**Cost.** None.
