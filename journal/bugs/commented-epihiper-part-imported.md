# The commented-out rows of an EpiHiper part became edges

**Found by** the independent test of 0.3.0, by a model (`commented-epihiper-part-imported`).

**Symptom.** With `--ids text`, a part whose rows all started with `#` added people such as `#P3`. So did a SocioPatterns part, and
any such row of a NetworkX file. A commented-out SocioPatterns row whose first column held no id counted as a contact. A Graphalytics
vertex part or a NetworkX part with only such rows counted as empty.

**Cause.** Only edge lists and people tables applied [the rule across parts](commented-part-read-as-rows.md).

**Fix.** Every reader of parts applies it, through `TableOpener`. A NetworkX row that starts with `#` or `%` is refused.

**Test.** `CommentImportTest`, with a test for each format.

**Cost.** A NetworkX id such as `#tag` needs quotes in the first column, as in other text.
