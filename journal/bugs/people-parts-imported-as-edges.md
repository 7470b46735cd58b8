# Parts of a people table became edge files

**Found by** a review of the clients, by a model.

**Symptom.** After `--people parts/*.csv` without quotes, parts without a header and with the edges' column count were imported as
edges.

**Cause.** The shell expands the pattern, the option takes the first path, and the others are positional arguments.

**Fix.** A path directly after the value of `--people` is refused if there are several edge paths. Letting the option take all
paths would have broken `--people people.csv edges.csv`.

**Test.** `ImportCommandTest.takesNoPartOfThePeopleTableForEdges`.

**Cost.** Several edge files must not directly follow `--people FILE`.
