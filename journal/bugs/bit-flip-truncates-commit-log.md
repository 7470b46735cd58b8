# A flipped bit was taken for a torn write

**Found by** the independent test of the commit log, by a model.

**Symptom.** One bit flipped in the size of an acknowledged entry. The only coordinator logged "Discarding a torn write", dropped all later entries and
answered 404 for a completed run.

**Cause.** A sector of zeros inside an invalid entry counted as proof that it was never acknowledged. A corrupt size reaches into the preallocated zeros.
The same mistake had two more forms: a flip anywhere in an entry whose payload has 512 zeros, and a size that reaches beyond the end of the file, which Ratis itself ignores.

**Fix.** `SegmentContent` calls an entry torn only if no intact payload starts before the zeros, taking the payload's size from its own fields, and if the
checksum's difference is not that of a single bit. Valid entries after the zeros prove nothing, because the sectors of one write reach the disk in any order.

A sector that the disk itself has zeroed still looks like a torn write. The original file is then kept as `last-torn-segment`, and the
[coordinator's witness](known-k1-two-outdated-coordinators.md) halts a leader that lacks the entries. Refusing whenever the witness is beyond
the damage was rejected: the witness also advances through the leader's replies, so it can be ahead of a log that is really torn.

**Test.** `SegmentRepairTest.noFlippedBitIsTakenForATornWrite` and `tornWriteIsDiscardedAtEverySector`.

**Cost.** A torn entry of N bits is taken for a flip with a probability of N / 2^32, which is 3% at the limit of 16 MiB. That voter then copies the log from the others.
