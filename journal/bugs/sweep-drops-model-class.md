# A sweep that set `model.class` and `model.name` discarded the class

**Found by** the independent test of the fixes, by a model.

**Symptom.** The sweep executed another model than `run` with the same two overrides, with exit status 0.

**Cause.** [An override of only the name removes the class](model-name-override-ignored.md). A sweep applies its keys one at a
time in sorted order, so the name came alone, after the class.

**Fix.** Within a table, the class follows the name. A name in a later table still replaces the class, and is refused if the
top-level grid or the samples vary the class, whose labels would be false.

**Test.** `SweepFileTest.keepsClassThatIsOverriddenTogetherWithName` and `refusesNameThatReplacesAVariedClass`.

**Cost.** In a grid with both keys, the class is the last column.
