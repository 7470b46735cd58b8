# Two flipped bits cancelled in a state checksum

**Found by** the review of known bugs, by a model.

**Symptom** Two flips of the same bit in different words of one page, in opposite directions, passed the verification and changed
results.

**Cause** Each checksum was a plain sum of words.

**Fix** Each 32-bit unit has an odd weight of its own, and the sum has 64 bits. A flip then changes the sum by a power of two
times that weight, which no other flip can undo. Weights on 64-bit words would not work, since two flips of the highest bit always
cancel modulo 2^64. All sums use it: columns, bit sets, timer bounds, signal counts, combined words, lists and the undo log.

Two read-only indexes keep their parity bit per element, and kept records their polynomial hash. Wrong computations remain
undetected with `verify = "sampled"`.

**Test** `CheckedArrayTest.detectsEveryPairOfFlips` and `CorruptionTest.everyPairOfFlipsIsDetectedOrHarmless`.

**Cost** One multiplication per written value and per verified word.
