# Triggers were refused as the keys of a hash table

**Found by** the independent test of the engine, by a model.

**Symptom.** A jar that iterated over a `HashMap<Trigger, ...>` failed, unless it named `TriggerRule.Wake` somewhere.

**Cause.** A trigger's hash code includes that enum, whose reproducible codes were set only when a class of the jar referred to
it. The other handles hash their names, or enums that a jar must name to create them.

**Fix.** They are set before any jar is loaded. Hashing a trigger's name would be simpler, but would change the iteration order,
and so the digests, of stored runs whose jars do name the enum.

**Test.** `ValidJarTest.iteratesOverTriggerKeys`, which loads the API anew.

**Cost.** None.
