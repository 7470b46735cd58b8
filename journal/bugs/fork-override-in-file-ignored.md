# A fork dropped overrides within a referenced file

**Found by** the independent test of the clients, by a model.

**Symptom** `--set model.transmissions.0.probabilty=0`, or a `series_file` within `schedules_file`, gave a fork equal to its
parent.

**Cause** Unread keys of a referenced file were ignored, and an override looks like one after its conversion to JSON.
References below an inlined key were not resolved.

**Fix** Every unread key is refused, except one that a fork inherits unchanged from a run of version 3 or earlier. An
override's `_file` key is resolved anywhere.

The search for the same mistake found keys that a comparison marked as read: a misspelled bound such as `where.age.mni`, and
a fork's `end` in a seed without `every`. Both are now refused.

**Test** `ScenarioTest.refusesUnreadOverrideOfForkWithinReferencedFile`, `inlinesFileOfOverrideWithinReferencedFile` and
`EpidemicLimitsTest.refusesScenario`.

**Cost** See [the misspelled key](known-k6-referenced-key.md).
