# Trimming left all copies in one rack

**Found by** a review of the stored data, by a model.

**Symptom.** A blob had three copies in one rack and one in another. When the latter disk came under pressure, its copy was deleted.

**Cause.** The three confirmations before a trim avoid a disk under pressure or a slow worker, and every unconfirmed copy was surplus.

**Fix.** If one rack has three copies, one copy elsewhere is never surplus. That covers every blob, not only the parts of failed runs.

**Test.** `RackTest.keepsOnlyCopyInAnotherRackUnderDiskPressure`.

**Cost.** Such a blob keeps four copies, and a nearly full disk that is alone in its rack frees less.
