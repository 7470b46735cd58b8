# The tests that a rewrite of the engine and the model must pass

## Problem

Release 0.2.0 completed a run with a wrong result after a first `deferTriggerWakes` in an early update. Each mechanism had
a random test of its own: one model for early updates, one for repeating signals and early batches, and `epidemic` for
deferrals. None called `deferTriggerWakes`, a selection, a group trigger or `scaleWakeBy` from a random model, and
nothing reported that. Also, the reference engine executes the same `epidemic` code, so it cannot check a rewrite of it.

## Random models

One generator (`randommodel`) draws the declarations and the calls. Three runs are compared in every tick: the reference
engine, the sharded engine without early work, and the sharded engine with random early work, restores, captures and
verification. The second run tells a bug of the plain tick from one of an optimization, and gives the bytes that the third
must reproduce.

- A deferral promises that an update has no effect, which a random model would break. The model stores the tick in a
  field, and returns at once unless it can prove another cause of the update.
- One late call aborts the early updates of a whole shard. The model therefore decides per tick, not per vertex, whether
  requested updates make late calls.

| Option for the check of API coverage | Result |
|---|---|
| A proxy of `Vertex` and `Edge` | Rejected: it misses final classes such as `ModelBuilder` |
| A scan of the generator's constant pool | Rejected: it counts calls that no seed reaches |
| Instrumenting the generator's calls as its classes load | Chosen. It also shows which calls were early |

The first version tried all 150 seeds before it failed, which took 347 s on a busy machine. It now tries 24.

| Bug | Found by | Effect |
|---|---|---|
| First deferral in an early update (fix reverted) | 7 of the first 150 seeds | A shard skips a tick's trigger updates |
| A selection added its vertices after the lists of individual signals were built | 12 of the first 150 seeds | A selected vertex reads another's signals, or the run fails. `epidemic` is unaffected: its tracing signals always wake, and it pulls its exposures |
| The cohort index counted as built once it was allocated, and `flipStateBit` allocates | 9 of 100 models, with 400 flips each | After an injected flip, a selection silently takes too few vertices |

These counts are from the generator of commit a42757a. After the first two fixes, its seeds 0 to 3,399 found no difference.

A wrong guess: an unchanged fork in the third run only should keep the captures equal. It does not, because a fork
executes sleeping shards and restarts repeating broadcasts. Both sharded runs now fork, and the reference does not.

`RandomSignalModel` remains only because a checksum of release 0.1.0's batches depends on it.

### The margin of the coverage

`ApiCoverageTest` passed by chance: it needed 21 of its 24 seeds, and any change of a random stream could fail it.

| Call | Seeds before, of 150 | Seeds after, of 47 | Change |
|---|--:|--:|---|
| The three forms of `send`, early | 6, 10, 16 | 9, 8, 10 | Half of the models have two more per-edge types, and any kind of late call can be the first |
| `writeDoubles` | 11 | 14 | Two thirds of the models have one more `DOUBLE` field |

The first 10 seeds then covered every method, and each was called under at least 3 of the 24. No feature became rarer.

When early batches were deleted, their share of the perturbations went to `verifyState`. That lowered the ticks without a
preceding verification from about 57% to 31%, so the share is a no-op now.

### A deadlock in JUnit's pool

`ReferenceEquivalenceTest` hung three times under load. One cause was a join in `ShardPool`. The other was the parallel stream in
`FlatGraph`, which forks into the pool of its caller. In the test that is JUnit's, which is limited to one thread per core. On two cores, one thread
waited for the stream's tasks and the other for that test, and no thread was left to run the tasks. A loop of concurrent tests that only construct a
`FlatGraph` deadlocked in all three trials, after 373 to 1,798 tests. No class initialization was involved, and the product never calls the reference engine from such a pool.

| Option | Verdict |
|---|---|
| Another executor in `FlatGraph` | Rejected: `Arrays.parallelSort` and the partitioner fork in the same way |
| Let JUnit's pool grow | Rejected: every blocked join would start another test |
| Run each test on a thread outside that pool | Chosen. The same loop ran 42,414 tests in 60 s without a deadlock |

## Pinned scenarios

| Option | Result |
|---|---|
| Seeds of `RandomScenario` | Rejected: every extension of the generator would change them |
| A frozen copy of that generator | Rejected: duplicated code, limited to what the naive implementation supports |
| Stored texts | Chosen: 135 KB compressed |

A script drew 330 scenarios on graphs of 300 to 45,000 people. The release refused 15, and 8 use a rule that has since
been corrected; the first 200 of the others are pinned. They executed 2,854 of the 3,074 lines of the release's `epidemic`
package (JaCoCo). Ten scenarios written for the gaps raised that to 2,904. The rest is mostly error messages and checks of
0.1.0's runs. Not covered: a graph without a `layer` attribute or with an integer one, and a fork that changes
`layer_attribute`. The classes of commit 8c1ccae computed all hashes.

The scenarios were first executed as new runs. A later validation of filter values declares samples, which changed the
globals of 197 of them and nothing else. Only a stored run must keep its globals, so each scenario is now executed from the
JSON that the release stored. Every third is also executed as a new run, and compared in digests, counters and tables.
