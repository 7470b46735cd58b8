# A sample `12_3` became 123

**Found by** a review of the clients, by a model.

**Symptom.** A text id in a sweep's samples selected another person.

**Cause.** A cell that the table's reader took for text was then parsed as TOML.

**Fix.** Text that is a number only in TOML, with underscores or a radix prefix, stays text.

**Test.** `SweepFileTest.keepsSampledLabelThatIsANumberOnlyInToml`.

**Cost.** A count must be written as `1000`, not as `1_000`.
