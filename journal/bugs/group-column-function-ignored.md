# A group column's function was ignored

**Found by** the independent test of the engine, by a model.

**Symptom** A table whose only column reused a graph attribute's name with another function was grouped by the attribute.

**Cause** The builder dropped all functions if every column had an attribute's index.

**Fix** It drops them only if each is the function of `GroupColumn.ofAttribute`. Stored runs keep their grouping.

**Test** `ModelFunctionTest.groupsByFunctionOfColumnWithGraphAttribute`.

**Cost** None.
