# Starting replicas from a snapshot

## Problem

The source of each shard of a fork converted the parent's snapshot into a checkpoint, and two followers downloaded that, all within the
checkpoint budget. A fork of 1.5 GB took 28 s to commit, and wrote 4.9 GB.

## Options

| Option | Outcome |
|---|---|
| A replica without a local state, which refers to the blob's holders | Rejected: a commit would depend on machines outside the shard's replicas, which changes the argument for durability |
| A small checkpoint that names a local blob | Rejected: the blob must then be protected from deletion across restarts, and a download needs two files |
| Place replicas on the snapshot's holders | Rejected: those are deliberately other machines than the graph's, which is larger |
| The checkpoint is a hard link to the local blob | Chosen. The file system counts the references, so the parent and its blobs can be deleted at any time |

A source offers the blob's name with its checkpoint. A follower fetches the blob, which all forks on that worker then share, and links it too.
It downloads the checkpoint as before if the blob does not arrive, or if the repair can be throttled. A disk without hard links copies the blob
within the budget.

A snapshot has no run key, so an empty marker file, synced before the rename, assigns it to the run. Equal positions would not suffice: two runs
with the same history may have sealed different rows. A quota counts a link as a copy, since the blob may be deleted first.

## Results

`heavy` with 290 MB of state in 4 shards, 4 workers on two shared cores at a load average of 165. Three forks of the final snapshot in turn, first on the
earlier build and then on this one, not alternating:

| | Seconds until the first commit | MB written |
|---|---|---|
| Before | 15.6, 14.7, 12.1 | 870, 873, 873 |
| Links | 8.6, 3.8, 3.7 | 146, 1, 1 |

The first fork still writes the blobs that a member lacks. On many machines, that is nearly three copies, but once per snapshot instead of per fork.
Each import still verifies the blob's SHA-256. The state of 1.5 GB was not measured.

## A fork of a run that has just completed

A run is `COMPLETED` before its final snapshot is stored, which took 13 s above. A fork in that interval recomputed the snapshot, as 4 of 108
consecutive small forks did. It now waits while the parent is active and not stalled, and then inherits again (`Forks`). It cannot take only the
snapshot, which lacks the rows that the parent has sealed in the meantime. Forks of a tick without a snapshot still recompute it one by one.
