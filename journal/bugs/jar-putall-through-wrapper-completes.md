# A jar that copied an identity map into a wrapper completed

**Found by** the independent test of the last fixes of jars and forks, by a model.

**Symptom.** `putAll` into `Collections.synchronizedMap(new LinkedHashMap<>())` completed with a digest that differed from the
reference engine's.

**Cause.** The [first fix](jar-putall-of-identity-map-completes.md) recognized only a `LinkedHashMap` itself.

**Fix.** The source is checked unless the target is a hash table, a sorted map or an enum map.

**Test.** `ValidJarTest.copiesLookupTableOnlyIntoATableWithItsOwnOrder`.

**Cost.** Such a copy into a wrapped hash table is refused too.
