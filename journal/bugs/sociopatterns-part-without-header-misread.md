# A SocioPatterns part without a header ignored the first part's header

**Found by** a review of the importer, by a model.

**Symptom.** After a part with the header `i,j,t`, the row `1,2,40` of the next part was a contact between 2 and 40.

**Cause.** Each part resolved its columns alone, by default as `time i j`.

**Fix.** A part without a header has the columns that the header of the first part names.

**Test.** `PartsImportTest.readsSocioPatternsPartWithoutAHeaderLikeTheFirst`.

**Cost.** None.
