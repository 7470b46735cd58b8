# A jar that copied an identity map with `putAll` completed

**Found by** the independent test of the last fixes of jars and forks, by a model.

**Symptom.** A constructor copied an `IdentityHashMap` of two keys into a `LinkedHashMap`. The two executions agreed in half of
the runs, with either of two digests.

**Cause.** `putAll` had no check. The check of the jar's constructors had hidden that until it was
[removed](jar-lookup-table-refused.md).

**Fix.** `putAll` checks its source, unless [the target has its own order](jar-putall-through-wrapper-completes.md).

**Test.** `ValidJarTest.copiesLookupTableOnlyIntoATableWithItsOwnOrder`. `UserModelTest` needs an iteration without a check, and
now uses `replaceAll`.

**Cost.** A jar that makes such a copy only for lookups is refused too, except in a [stored run](stored-jar-meets-new-call-rules.md).
