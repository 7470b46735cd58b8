# Logs and checkpoints as a cache

Up to 0.3.0, a new release replayed the logs of an earlier one, and a replay compares hashes of the batches and rows that it
produces. Every encoder therefore had to keep its choices for stored runs. That ruled out better encodings several times
([edge visits](edge-visits.md), [pulling by column](pull-by-column.md), [sampling](sampling.md)), kept two encodings of a tick's
effects and a reader of delta checkpoints, and would have blocked sparse manifests.

## Options

| Option | Verdict |
|---|---|
| Keep every encoding behind the scenario's version | What 0.3.0 did. Each change adds a branch to a hot loop for good |
| Make stored runs read-only | Deletes the most, but a run of two days must finish before an upgrade, and no stored run can be forked |
| Convert logs and checkpoints offline | Needs the old decoders and a converter per change, and the converted positions prove nothing |
| **Discard the replicas, and recompute** | Chosen. Recovery from the loss of all replicas already does so, and the history's digests verify it |

## Design

**One number.** The commit log's format version also stands for the cache and the transport. The state machine discards the
replicas in the command that raises it, so an upgrade is one atomic step, and a later release that replays the log takes it at the
same entry. A second number for the cache would have spared some upgrades a recomputation, at the price of one more way to forget it.

**Positions are not reproduced.** A position is a hash chain, so a recomputation from an earlier release's snapshot continues
that release's chain, and one from tick 0 gives another. My first plan was to restart the chain at the upgrade's tick. That fails:
the next tick hashes the batches that it consumes, and the state outside the digest, and both depend on which release wrote the
snapshot. A run that began under another version, and every fork of it, therefore has no comparable position hashes for good. Its
recomputations are executed twice instead, as 0.3.0 did for the runs before it. If a recovery's positions differ from the committed
ones and its digests do not, the run adopts them and discards all replicas. The same rule serves the upgrade and any later loss.

**Snapshots keep their format.** A snapshot has the last tick's batches, which cannot be derived from the state. Whatever reads
them is a decoder of old batches, so a neutral format for them would only have been a second decoder. The decoder stays, and
the encoder is free. `ReleaseScenariosTest` continues 60 stored snapshots, in place of the hashes that pinned the encoders.

**A stored frontier's destinations and batch hash are not read.** Before the first release, the primaries derive both from the
snapshot's outboxes. Skipping the check of exact delivery for one tick was simpler, but the manifests would still have needed the old sets.

**Files carry their generation in their names.** Two alternatives were unsafe or slower:

| How a worker recognizes discarded files | Objection |
|---|---|
| Their run key differs | A restarted worker that first hears from an outdated coordinator would delete the valid files |
| A marker file is missing | It must be durable before any replica, also on workers that never get one |

## What is irreplaceable

| Case | Decision |
|---|---|
| Unsealed rows | The recomputation carries them. The upgrade is refused if the run has a corrected rule, or a jar that two JVMs have not checked under the present rules |
| The first snapshot of an unfinished fork of such a run | Refused if it is missing, now also for a running fork |
| The state of an unfinished jar with `verify = "sampled"` | Not refused. The only remedy, an export with the earlier release, is the same recomputation. A difference fails the run, and makes no tick suspect |
| Failed and other retired runs | They have no replicas |
| Recomputations in progress | Removed; their clients and the leader start them again |
| A crash during the upgrade or the recomputation | Before the command nothing has changed, and after it the run is in the state of an ordinary recovery |
| A history blob of 0.3.0 that every coordinator and its three workers have lost | Its position hashes cannot be recomputed, so its SHA-256 no longer verifies a restoration. Only a snapshot at its last tick does. This is the price of the design |

## What I missed

- Workers that start minutes after the coordinators make the snapshot look lost, and the recomputation then started at tick 0. Returning
  holders used to end a recovery, because they had replicas. It now restarts when a later snapshot returns.
- A recovery's snapshot counted as requested, so every upgraded run kept one more state until its deletion. With two runs of 120 MB on a disk
  of 420 MB, the second could not be recomputed. The snapshot now becomes automatic at the run's next commit.

## Check on processes

A cluster of 0.3.0 with two coordinators and three machines was killed with seven runs: completed, running, a jar, paused with
unsealed rows, pre-empted, cancelled, and a queued fork. The new release was killed 3 s after its start, and again during the
recomputations. No committed tick went back, and every run's tables and one export equalled those of 0.3.0's reference engine.

## Cost and deletions

The recomputation repeats the ticks since the latest snapshot, with standbys. Without memory for those, it is repeated with
a replay of each tick. It starts 5 s after the run's first plan.

| Change, in the product's sources | Added lines | Deleted lines |
|---|--:|--:|
| The mechanism | 400 | 107 |
| Delta checkpoints, the versions of records and checkpoints, four unused methods; a separate `SnapshotBlob` | 215 | 437 |
| The encoding of calls, with the ranks that ordered groups, and the writer of the first row format | 43 | 149 |

The deleted branches are: `NetEffects` in group deltas, the order and the filter of grouped counters, broadcast payloads, the
auxiliary hash and its payloads in forks; the choice of `RowFormat`; the run key without inputs; the sum in the position hash; and
the delta in every method of `StoredCheckpoint`.

These stay, since results or stored data need them: the models' and jars' rules by scenario version, the state machine's rules for
earlier entries, the reader of the first row format, and `VersionTwoHistoryFile`, whose bytes verify a restored history.
