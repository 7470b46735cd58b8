# The main effect of an EpiHiper sweep was the peak of the initial state

**Found by** the independent test of the clients, by a model.

**Symptom.** The report said "+0.0%" for a lockdown that prevented 99% of the infections.

**Cause.** The default counter came from `transmissions`, which `epihiper_file` replaces.

**Fix.** It then comes from the file's first `exitState`.

**Test.** `SweepCommandTest.reportsInfectionsOfAnEpiHiperModelAsTheMainEffect`.

**Cost.** None.
