# Changing the state machine's rules

## Problem

Three rules were wrong. One fence covered the whole cluster, so pausing and resuming one run every 0.3 s made the submission of a jar fail
after 30 s. A cancelled run could become `FAILED`. And a fork kept presenting ticks that had become suspect in its parent.

## Old entries

Correcting a rule changes what the entries of release 0.1.0 do when they are replayed. A submission that the old fence had rejected would be
accepted, and shift every later run id. Coordinators replay from different snapshots, so they would also disagree.

| Option | Verdict |
|---|---|
| New command types beside the old ones | Not built. `UpdateRun` and `SubmitRun` would exist twice |
| A command that replaces the state at the upgrade | Not built. A state may have 384 MiB, a command 15 MiB |
| **The entry's format version selects the rules** | Chosen. The first entry of version 2 also marks the forks of runs that were suspect already |

One rule is not versioned: a run that 0.1.0 moved from `CANCELLED` to `FAILED` after its last snapshot replays as `CANCELLED`. It is retired either
way, and no later command depends on the difference.

## Fences

An array of fences indexed by a hash has constant size, but an unlucky request id would share its slot with a busy run on every retry. The last
4,096 keys with a floor for the rest have no such pair. A submission has two nested fences: the client's sequence guards the request id, and the
coordinator's own guards the jar. The second is retried without validating the model again.

## Suspect ticks

Marking descendants is not enough: a fork's recomputation can expose a tick that its parent executed. Runs share a tick if the same run executed
it, which covers every direction. Forks of 0.1.0 have no recorded parent, so they are matched with earlier runs of equal inputs; that may mark too
much, never too little.

`GET /ticks` ends before the first suspect tick instead of failing, since it already clips ranges, and the earlier ticks are needed for `verify`.
A sweep had a sibling defect: a run that was `COMPLETED` and suspect left a manifest, which made it count as done.
