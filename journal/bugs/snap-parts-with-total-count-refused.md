# SNAP parts that each declare the total were refused

**Found by** a review of the clients, by a model.

**Symptom.** Parts that each repeat `# Nodes: 4 Edges: 3` were refused as truncated.

**Cause.** Each count was compared with the rows of its own part.

**Fix.** They are accepted if every part has rows, and every count equals their sum exactly.

**Test.** `PartsImportTest.acceptsPartsThatEachDeclareTheEdgesOfTheWholeGraph`.

**Cost.** None.
