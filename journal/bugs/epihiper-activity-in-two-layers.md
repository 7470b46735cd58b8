# One EpiHiper activity became two layers, and `--skip-lines` was ignored

**Found by** a review of the clients, by a model.

**Symptom.** `1:2` was the layer `school`, and `1:2|2:1` was `school.indoor` although `indoor` is the default. A closure of one
missed the other.

**Cause.** The name lists the stated features in their order. Separately, the count of skipped lines was always 1, for the JSON
line.

**Fix.** Two names for the same values of all features are refused. One canonical name would have changed the layers of files that
use one spelling throughout. `--skip-lines` applies, and counts the JSON line.

**Test.** `FormatImportTest.rejectsTwoLayersForOneEpiHiperActivity`, `FormatImportTest.skipsLinesOfAnEpiHiperNetwork`.

**Cost.** A file with both spellings must be rewritten.
