# A fork that replaced first doses by second doses gave none

**Found by** the independent test of the fixes of forks, by a model.

**Symptom.** Replacing `from = "S", to = "V1"` by `from = "V1", to = "V2"` at the same index gave 0 doses instead of 2,000.

**Cause.** The record of who was served is inherited by index, and the first fix compared only `vaccine`.

**Fix.** A started vaccination without `repeat` keeps its `to` as well.

**Test.** `ForkRulesTest.refusesChangeThatCannotBeConverted`.

**Cost.** Such a fork must end the campaign and append another.
