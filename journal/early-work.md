# Work before the release

Work after a tick's release adds to every stall, while work before it hides in the transit of the batches. At 5bd9ed4,
`prepareNextTick` had 32% of an `endemic` tick. The goal was 80%.

## Result

The share of the executors' wall time outside `executeTick`, in a local run on a loaded machine. One run each.

| Version | Graph | Early share |
|---|---|--:|
| 5bd9ed4 | 16 shards of 195,000 people | 32% |
| Incremental counts, early wake draws and early updates (78f979e) | The same | 52% |
| The same with `realistic` | The same, weighted | 40% |
| Boundary entries of early updates, without `prepareBatches` (from a profile) | 256 shards | 60% |
| `prepareBatches` with five sixths of the source shards (4b0e3a5) | 256 shards | 76% |

What remains is 10% for the updates that signals wake, 4% for the last batches, 2% for the exact wake draws, and 6% for
applying and encoding the broadcasts. Early updates cost 1% of CPU time, measured by disabling them.

## Early updates

The API does not declare what an update reads, and existing jars should benefit, so the engine has to try.

| Option | Verdict |
|---|---|
| Buffer the writes and apply them at the release | Captures need nothing, but the cache misses and digest terms stay late. Not built |
| Abort and repeat single updates | Needs a savepoint of every effect per update, and an exception per abort. Not built |
| **One transaction for all early updates, with an undo log** | Chosen: one rollback serves aborts, exceptions, mispredictions, captures and setup rounds |

The cost of that choice is that a model in which any timer update reads a signal, such as the epidemic with tracing, gets no
early updates. Attempts back off exponentially, so it loses nothing either.

Threshold triggers are predicted from the previous counters instead of causing an abort. Otherwise `realistic`, in which
every new case tests one, would never succeed.

Positions hash the output, so the two passes must give the bytes of one. Rows are merged by vertex id, and counter groups are
sorted by their lowest vertex. That became wrong when groups could be computed from fields: one vertex can then add to two
groups, and their order depended on the early pass. The rank now includes a sequence number.

## Early batches

The worker could have promised that early batches are final, but takeovers and discarded ticks would then need fencing in one
more place. Instead the call is a hint: the tick compares the bytes with its inbox, and on a mismatch toggles the changed
groups back and rebuilds the inbox. Only starts and stops of repeating broadcasts are delivered early, since their record of
changes already is an undo log.

Early batches were deleted later; f3bb50f is the last commit that has them. They moved work out of the median worker's critical
path, but the tick waits for the slowest worker, which has no idle time (27.1 ms became 27.9; `tick-tasks.md`). Their revert
path also forced every remote change through two checksummed lists before it reached the inbox.
