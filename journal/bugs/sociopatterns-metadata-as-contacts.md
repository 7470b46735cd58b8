# A SocioPatterns metadata file was imported as contacts

**Found by** an independent test, by a model.

**Symptom** With `--format sociopatterns`, the metadata of the primary school gave a graph of 14 vertices: its classes and genders.

**Cause** `id class gender` has the shape of `time i j`, and both files belong to one data set.

**Fix** Contacts are refused if every `j` is `F`, `M`, `U` or `Unknown`, unless `--ids` declares the type of the ids, as for the id `NA`.
Requiring integer ids would refuse valid files with names. The first list lacked `U`, which the real file has.

**Test** `AmbiguousImportTest.refusesSocioPatternsMetadataAsContacts` and `acceptsSocioPatternsContactsWithSomeIdsThatAreGenders`.
