# A fork gave drawn transitions other targets

**Found by** the independent test of the epidemic model, by a model.

**Symptom** A fork that listed a 1% fatality before recovery killed all 1,393 people who had drawn recovery.

**Cause** The field `branch` is an index into a state's transitions, and the fork resolved it in its own list.

**Fix** `InheritedBranches` maps each index to the fork's transition with the same target. If only `to` changes, the index
stays. If the transition is removed, the person draws another branch and keeps the exit tick; drawing both again, as before,
delayed every such exit.

This is one of twelve faults of one kind, so `ForkKeys` now classifies every key, and `ForkRules` compares the parsed
stages. Comparing keys alone was rejected: it refuses forks that the manual promises. A comparison must also not read a key
that the model ignores, because reading hides it from the check for unknown keys. A new fork must reproduce the rules of its
ancestors, so their versions are now stored with them.

**Test** `ForkRulesTest.convertsInheritedValues`, and `ForkPropertyTest`, which changes every key at random and fails for a
key that is not classified.

**Cost** Affected forks have other digests. Stored forks keep the old rule.
