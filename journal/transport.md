# The transport runs on the node's event loop

## Problem

Each tick is an all-to-all exchange of about 10 KB per peer, beside about 20 KB per peer of log replication. Thread
wake-ups and system calls cost more than these bytes do.

## Decision

The state machine runs on the one Netty thread. Sends are queued and flushed after the pending events, as one buffer and
one system call per peer, with tick traffic to all peers first.

A pair of processes shares one connection, so acknowledgements can travel with data. In the first tick all pairs connect
simultaneously. Letting the acceptor replace an existing connection has a race in which both connections close, and a
disconnect starts a takeover. Instead the lower address selects one connection and announces it (`Peer`).

## Measurements

`ExchangeBenchmark 8 10000 16000 TLS LOG_BYTES`: 8 nodes in one JVM on loopback, 16 cores of a shared 32-core VM. The
baseline is 8 C processes that use `write` and `poll`, with no framing, checksum or copy. Three alternating runs, median
ms per exchange:

| Bytes per peer | C | Plaintext | TLS |
|---|---|---|---|
| 10,000 | 0.136, 0.106, 0.112 | 0.162, 0.159, 0.187 | 0.175, 0.206, 0.273 |
| 10,000 + 20,000 of log | 0.144, 0.123, 0.157 | 0.241, 0.231, 0.252 | 0.400, 0.339, 0.427 |

p99 was 0.3 to 0.9 ms for C and 0.3 to 1.0 ms for Java. The first exchange, with connects and class loading, took 0.11 to
0.14 s in plaintext and 0.23 to 0.29 s with TLS. TLS adds about 21 microseconds per peer and tick, which extrapolates to
0.65 ms for 31 peers, 3% of a 20 ms tick. This has not been measured across machines.

TLS providers on the second workload, later and with the machine overloaded: JDK 1.03, 1.27, 0.79 ms; BoringSSL 0.94,
1.03, 0.68 ms, and a first exchange that is about a third shorter. BoringSSL is used where it loads.

## Half-open connections

TCP doubles its retransmission delay, so after a long partition a connection stays silent long after the network heals.
`TCP_USER_TIMEOUT` of 5 s and a connect timeout of 2 s bound that, without pings and without mistaking a JVM pause for a
dead connection. Measured once each with TLS, by taking the interface of a private network namespace down:

| Outage | Disconnect reported after | First message after healing |
|---|---|---|
| 1 s | not reported | 0.47 s |
| 3.5 s | not reported | 1.85 s |
| 7.5 s | 5.6 s | 0.12 s |
| 20 s | 5.6 s | 0.80 s |
| 1.5 s, receiver restarted meanwhile | not during the outage | 0.19 s |

The same timeout closes the connection to a paused peer once its receive window is full, which frees the queue.
