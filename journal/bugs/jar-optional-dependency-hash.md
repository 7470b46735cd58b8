# Hashing an object loaded its optional dependencies

**Found by** the independent test of the engine, by a model.

**Symptom.** `hashCode()` threw `NoClassDefFoundError` if an unused method of the class named a type that the jar lacks.

**Cause.** `Class.getMethod` resolves all public signatures. The check of iterations called it too, and the search for the
identity hash field resolved all field types.

**Fix.** `Members` resolves only the member that is needed, through a method handle. A record's fields are still listed by
reflection, so the types of its static fields must be in the jar.

**Test.** `ValidJarTest.hashesClassThatNamesAnAbsentType`.

**Cost.** None.
