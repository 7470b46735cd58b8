# The first complete version

The tag `baseline` is commit `a402a2ccb55065fe51f27d45e97f9f27698ecc05`. Later versions are measured against it.

Measured with `benchmarks/driver/measure.py` on 32 worker machines and 4 coordinator machines of 2 cores each (AMD EPYC
virtual machines, TLS): `endemic` on the 50-million-person `regional` graph, 1,000 ticks, one run per row. All 1,001
digests of both runs equal the reference engine's.

| Run | Wall time | ms per tick | Signals per second | First commit | Longest commit gap |
|---|--:|--:|--:|--:|--:|
| No faults | 140.6 s | 121.2 | 0.78 billion | 6.2 s | 0.85 s |
| One worker and the run's coordinator killed, each restarted after 20 s | 145.2 s | 124.1 | 0.76 billion | 9.0 s | 0.89 s |

Generating the graph took 58 s on 8 cores, and uploading its 7.3 GB took 80 s.

## The floor on that cluster

| Term | Measured |
|---|---|
| Java kernel on one machine's share (1.56 million people, 2 threads) | 4.4 to 15.2 ms per tick across the machines; mean 10.5 |
| All-to-all exchange of 10 KB per peer | median 8.9 ms, p99 25.3 ms |
| Sum | 19.4 ms |

## What the baseline showed

- Executors took 4.1 core-seconds per tick: 43 ns per signal, against the kernel's 7.4.
- The load balancer made 731 migrations in 1,000 ticks. It followed noise, and each move cost a replay.
- After a cold start, TLS handshakes outlasted the peer timeout, and five healthy workers were isolated within 70 ms.
