# A group column could return an index without a label

**Found by** a review of the model API, by a model.

**Symptom** A `GroupColumn` that was constructed from a category attribute and a function stored any value as its label index.

**Cause** Only `ofCategory` checked the range.

**Fix** From scenario version 4, every computed column with labels fails the tick at such a value, and names the column.

**Test** `ModelFunctionTest.refusesGroupValueThatIsNoLabelIndex`.

**Cost** One comparison per call.
