# A lookup table was refused as an iteration

**Found by** the independent test of the engine, by a model.

**Symptom.** A jar that passed an `IdentityHashMap` as the last argument to its own constructor was refused for iterating over it.

**Cause.** A class of the jar is matched as its JDK superclass, so its constructors matched the rule for JDK constructors that
copy a collection. Its static methods named `copyOf` or `join` did too.

**Fix.** A constructor or static method that the jar declares gets no check, since the calls in its body have theirs. Virtual
calls keep their checks: an override may call `super.values()`, which has none.

**Test.** `ValidJarTest.passesLookupTableToItsOwnMethods`.

**Cost.** None.
