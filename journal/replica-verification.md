# In-sync sets without the commit log

## Problem

The starting design stored each shard's in-sync set and registered checkpoints in the commit log, under a placement
version. Every pause would then need two or three Raft rounds before the next commit, and the standard fault load has a
pause every few seconds.

## Options

1. In-sync sets and placement versions in the commit log, as in Kafka. Kafka needs them because a log's content does not
   show whether it is the committed one.
2. Commit only each shard's position: its last tick and a hash chained over all inputs and results. Any replica that
   contains the position is the committed history, whoever wrote it and however old the disk is.

Only the second was built.

## Decision

Option 2. "In sync" means that a replica's durable position, as last polled, is at least the committed one. The commit
log holds a layout for display and as a hint for the next coordinator, but no guarantee rests on it.

Three races needed rules of their own:

- A replica may be deleted only if three others cover the commit **in flight**, not just the last applied one.
- A status counts for a member only if it carries a placement version that includes the member. An earlier one may
  predate an order to delete the replica.
- A restarted worker has forgotten the epoch, so a stale coordinator could order a deletion. A persisted epoch would put
  an fsync into every failover. Instead a worker never deletes a replica that is ahead of the committed tick of the
  coordinator that orders it.

The same property lets one recomputation serve export, fork and the loss of all replicas: the hash does not include the
run id, so an internal run reaches the same positions as the run that it repeats.

## One replica

Audits used a second replica, so a run on one machine had none: a model that read the clock committed 114,000 ticks. The
primary now discards its executor and replays its own log, which needs no further memory but holds up the barrier. It
therefore waits 100 times the last replay's duration. A second executor beside the first would not stall, but does not
fit where one machine's memory is the limit.

The first version started that replay for every shard at once, and each request displaced the others. The simulation's
seven shards still finished; a timing with 256 shards did not.
