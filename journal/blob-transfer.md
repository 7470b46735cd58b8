# Placing and transferring blobs

## Problem

A graph enters through four coordinators and needs three copies of each shard. A source may pause for 30 s, and a reader
should leave it within half a second.

## Pipelining and placement

The coordinators' links are the limit, so each sends a large blob once and the first worker forwards it. Placement is a
function of the blob's index in its list, which lets four coordinators start copying during the upload without agreeing
on anything. Always choosing the least loaded machines was rejected on paper: it yields fixed triples, so all shards of
a failed machine would move to two others.

`BlobUploadBenchmark 4000000`: 256 blobs of 4 MB, 32 machines, **simulated** links of 150 MB/s and disks without a
bandwidth limit. Sending each blob once takes 1.71 s.

| Replication starts | Confirmed after the upload ends |
|---|---|
| After the upload | 1.85 s |
| With each uploaded blob | 0.17 s |

## A timeout cannot tell a paused source from a slow one

The first version repeated its requests after 450 ms. On slow links the repeats queued behind the originals, and nothing
finished. Simulated: 12 blobs of 3 MB from one coordinator to six machines. Seconds, and in parentheses the times that
the coordinator sent each blob; each row adds one change.

| Change | 2 Mbit/s (limit 144 s) | 10 Mbit/s (28.8 s) | 100 Mbit/s (2.88 s) |
|---|---|---|---|
| First version | failed | over 180 | not recorded |
| After a timeout, wait for a probe reply that queues behind the chunks; window follows the round trip | 514 (3.7) | 60 (2.1) | 3.9 (1.0) |
| Replication uses only the sources that the catalog names | 518 (3.6) | 38 (1.0) | 3.8 (1.0) |
| Fall back to the coordinator after 8 s, not 1; ask another worker after 10 s, not 5 | 795 (6.0) | 38 (1.0) | 3.8 (1.0) |
| One fetch per slow source | 181 (1.0) | 35 (1.0) | 3.7 (1.0) |
| Resume fetches in order, not round robin (simpler; no clear gain) | 192 (1.1) | 37 (1.0) | 3.6 (1.0) |

The longer timeouts were harmful alone, but with one fetch per slow source the short ones gave 193 s (1.3).

The test for this first used the harness's general timeout of 180 s, which the 2 Mbit/s case missed. It was changed to
1.5 times the link limit: 216 s there, and 43 s and 4.3 s in the other two cases. A review found that weaker for the
failing case, so the test now requires both limits, and the transfer was changed to meet them:

| Change to the last row above | 2 Mbit/s | 10 Mbit/s | 100 Mbit/s |
|---|---|---|---|
| Round robin again | 181.8 (1.17) | 33.7 | 3.7 |
| Fall back after 13 s and ask another worker after 15 s | 192.2 (1.01) | 37.5 | 3.6 |
| Both (chosen) | 178.7 (1.00) | 33.7 | 3.7 |

The cost is 5 s more before a worker that answers but receives nothing is passed over.
