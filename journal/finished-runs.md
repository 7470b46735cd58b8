# What finished runs cost the coordinators

The restoration of histories and the size limits below are superseded by [history-offloading.md](history-offloading.md).

## Problem

Every finished run kept its tick summaries and events in the replicated state. A synthetic state of 200 runs, each with
20,000 ticks, 8 counters, 256 shards and 2,000 events, encodes to 381 MB. Submissions are refused from 256 MiB, so the
lab would have had to delete runs after a month. The leader also looked at every blob of every run once a second, on the
event loop that runs barriers: 128,000 blobs for 500 final states.

## Options for the histories

| Option | Size per run | Verdict |
|---|--:|---|
| As before | 1.9 MB | |
| Delta-coded columns | About 0.7 MB (calculated) | Not built. A digest has 8 incompressible bytes, so growth stays linear |
| Drop the summaries and recompute them | 52 KB | Not built. They are confirmed data, and what a recomputation is verified against |
| **A blob per run** | 52 KB | Chosen: 500 runs encode to 26 MB in 0.12 s |

What remains is the final state's 256 blob names, its frontier and the last layout.

A history cannot be uploaded again like a graph, so its blob is kept on three worker machines **and on every
coordinator**. It is then as durable as it was in the commit log, and reading it needs no worker. At first the
coordinators fetched their copies only after the history had left the log. In one of 102,700 simulation seeds, both
existing copies were damaged within that second, and the history was lost. It now leaves the log only once every live
coordinator, and at least three, hold the blob.

The state machine compares a recomputation with its target's history and cannot read a blob. Moving that comparison to
the coordinators would have made it a second protocol. Instead the leader puts the history back, and the recomputation
is not admitted before. An unfinished fork is restored at once, because it may need a recovery at any time.

A repeated `StoreHistory` command could arrive after the restoration, when the blob has been collected, and so replace
the only copy by a dangling name. A restoration therefore advances the same fence as a deletion.

The simulation stores histories at once, and a quarter of its forks and exports wait for that. Its P2 check read the
previous tick from the resident history and failed in 7 of 600 seeds, all forks whose previous tick was stored. It now
remembers the signal counts that it has seen.

## Blob maintenance

Scanning less often or in slices would delay repairs. The index instead classifies a blob whenever its copies, holders
or references change. A blob that is referenced and has exactly three copies on active machines is **settled**, and
repair, trimming and deletion visit only the others. This was not timed separately.

## Left as it is

Ratis applies no entry while it writes a snapshot, which happens every 2,048 entries. With 500 finished runs that is
0.12 s of encoding and a 26 MB write. A history above 12 MiB stays resident, because a restoration is one command.
