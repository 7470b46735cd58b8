# Contradictions between the documents

A review of the promises, by a model, found 22 pairs of statements that disagree. Where the product broke the stronger one, that
was a bug. Where both described correct behaviour, the inexact one was corrected.

| | The two statements | Resolution |
|---|---|---|
| 1, 13 | Every committed tick is right; a miscalculation can be committed | [Standbys](default-standbys.md) now execute each tick before its commit by default, and `verified_tick` says how far they did |
| 2 | The committed tick never goes backward; two old disks can undo it | Fixed wherever a process has seen the commits. [The rest](bugs/known-k1-two-outdated-coordinators.md) cannot be told from a tolerated fault |
| 3 | No committed tick disappears; suspect ticks are withheld | A tick that is known to be irreproducible cannot keep P1, which comes first. It stays stored, and every client reports it |
| 4 | A commit needs two machines; one machine commits alone | Both pages name the cluster of one machine. A [restart](bugs/restart-commits-on-one-machine.md) no longer counts as one |
| 5 | Healthy shards never roll back; corruption discards every shard's uncommitted ticks | Those ticks may have consumed wrong signals, so their shards are not healthy. No committed tick is undone |
| 6 | Blobs are checked on every read; their hash is checked at certain times | The table of checks separates the blocks' CRC32C from the SHA-256 |
| 7 | Only priority stops a run; pre-emption has further causes | P6 lists them. A run that commits within its reservation yields only to one that precedes it, or to its own export. Within a priority that is the order of the queue or of submission, as the promises on backfilling and on jars' memory require. Every other victim is already paused or has outgrown its reservation |
| 8 | Careless runs halve the speed of others; the slowdown is unbounded | The README has the measured range, and no bound |
| 9 | A deletion does not affect forks; a lost history of a deleted run is not restored | [Fixed](bugs/k8-deleted-parents-history.md) |
| 10 | Final states stay until their deletion; they are evicted | Every state can still be exported, since only recomputable ones are evicted. The sizing page says so |
| 11 | `snapshot_ticks` need no recomputation; a crash loses one | [Fixed](bugs/requested-snapshot-stays-lost.md) for reproducible runs |
| 12 | A worker keeps a jar's latest output; it keeps the first characters | Both limits apply, and both pages give them |
| 14 | Only `run.json` differs; the manifest has the first upload's origin | The page on result files names `graph_origin` |
| 15 | A sweep is byte-identical on a cluster; run ids differ | Its tables and its report are |
| 16 | Any row order gives the same bytes; the origin has the files' hashes | The page on importing names `origin.json` |
| 17 | A value drawn once is equal in every fork; only in started interventions | An intervention that has not started has drawn nothing |
| 18 | Results do not depend on outputs; a parent's transition list decides some forks | It decides whether a fork is refused, and one column of a table that the parent lacks. No counter depends on it |
| 19 | A pre-empted run is queued; a paused one is not | The page on the queue says both in one place |
| 20 | `cluster start` launches processes in any state; some exit | It launches them. It refuses only what would lose data, or another user's cluster |
| 21 | Python outlasts any outage; `wait` only a later one | They differ: `wait` reports a wrong address. Python's page says so |
| 22 | This is an upgrade from 0.2.0; it is still called 0.2.0 | The version is 0.3.0 |
