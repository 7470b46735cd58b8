# Some iterations over identity keys were not refused

**Found by** a review of the rewriting of jars, by a model.

**Symptom** `replaceAll`, `removeIf`, conversions to text and calls such as `super.values()` visited a table with identity keys in
an order that differs between processes. Only a second execution could notice.

**Cause** `CallChecks` did not list them.

**Fix** They are checked from scenario version 4. A stored run keeps the old list, because it may have used them without depending
on the order. The `super` calls of `keySet`, `iterator` and `spliterator` stay unchecked, since the check itself calls these methods.
An iteration inside the JDK, as in `String.format`, is still left to the second execution.

**Test** Seven expressions in `ModelDeterminismTest`.

**Cost** A new run fails at such a call even if the order is irrelevant, as it does at `forEach`. A linked table is accepted.
