# A directory above the input changed EpiHiper and SocioPatterns graphs

**Found by** the independent test of the clients, by a model.

**Symptom.** In `weight=0.5/`, an EpiHiper network had half its weights; in `source=survey/`, every SocioPatterns contact had one
source. A Graphalytics graph in `scale=22/` ended with an internal error.

**Cause.** Only the reader of edge lists excluded the columns of enclosing directories. The people's reader assumed `--people`.

**Fix.** All readers of edges resolve their columns by that rule, and a vertex list takes no attribute from a directory.

**Test.** Three tests in `FormatImportTest`.

**Cost.** None.
