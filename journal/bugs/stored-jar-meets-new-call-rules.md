# A stored run of a jar failed after the upgrade

**Found by** a review of the operator's tools, by a model.

**Symptom.** A paused run of commit 6347b605 that copied an identity map with `putAll` failed when it was resumed, and so did a
fork and an export. One that summed with `ConcurrentHashMap.reduceValues` became suspect when it was recomputed. That commit's
`verify` had confirmed both.

**Cause.** Six new rules for calls applied to every scenario version: the replacements of bulk operations, of a pool's parallelism
and of `parallelPrefix` of integers, the check of `putAll`, and two refusals of ways to the common pool. The other new checks
tested the version of a fork, which is always the current one.

**Fix.** All follow the version since which the lineage has had its jar, as [the draws](fork-of-old-jar-run-changes-draws.md)
do. The other changes of the engine need no gate. Dry runs and cross-checks already skip stored runs, and fail a fork only if its
jar breaks a documented promise. The changes of wake scales and classifiers affect only whether a tick fails, and then agree with
the reference engine.

**Test.** `ValidJarTest.storedRunAndItsForksKeepTheirCallsUntilTheJarIsReplaced`.

**Cost.** A stored run whose results depend on the size of the common pool is still reproducible only on a machine with as many
cores, and so are its forks.
