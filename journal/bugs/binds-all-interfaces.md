# Processes listened on all interfaces on Debian

**Found by** the independent test of the operator's tools, by a model.

**Symptom**. Without `--bind`, all ports were on the wildcard address if the host name mapped to 127.0.1.1.

**Cause**. That was deliberate, since other machines cannot reach a loopback address, but contrary to the documents.

**Fix**. The process refuses to start, and names `/etc/hosts` and `--bind`. Choosing an interface would be a guess, and local
clients would still connect to 127.0.1.1.

**Test**. `BindAddressTest`.

**Cost**. Such installations need one of the two changes before they upgrade.
