# `--adjacent-only` dropped edges of a small graph

**Found by** the independent test of the importer, by a model.

**Symptom.** `--people 100 --adjacent-only` gave 1,020 edges instead of 1,500.

**Cause.** A region of one person whose adjacent regions are empty has no destination for its edges, and they were discarded.

**Fix.** The options are refused with the advice to use fewer shards. Moving the edges to other regions would change the
generator's version for a case that no study has.

**Test.** `GraphGeneratorTest.rejectsPersonWithoutAnAdjacentPartner`.

**Cost.** None.
