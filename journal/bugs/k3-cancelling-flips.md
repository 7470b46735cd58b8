# Two flipped bits cancelled in a state checksum

**Found by** the review of known bugs, by a model.

**Symptom** Two flips of the same bit in different words of one page, in opposite directions, passed the verification and changed
results.

**Cause** Each checksum was a plain sum of words.

**Fix** Each 32-bit unit has an odd weight of its own, and the sum has 64 bits. A flip then changes the sum by a power of two
times that weight, which no other flip can undo. Weights on 64-bit words would not work, since two flips of the highest bit always
cancel modulo 2^64. All sums use it: columns, bit sets, timer bounds, signal counts, combined words, lists and the undo log.

The two arrays of the reverse index had one parity bit per element, so two flips in one element passed. An element is now its
31-bit value times an odd 33-bit constant, and a read multiplies by the inverse and checks the range. A 32-bit product beside the
value would not do, because flips of bit 30 in both cancel. Page checksums would make each pulled vertex scan a page. Five bytes
per element would detect two flips, but not every error in a 32-bit unit.

`Arrays.hashCode` had the same defect: it folds the halves of a word, and its weights repeat after 2 MiB. Kept records now have a
CRC32C. The fan-in classes, the globals of early work and the state of a local run use the weighted sum.

**Test** `CheckedArrayTest.detectsEveryPairOfFlips` and `CorruptionTest.everyPairOfFlipsIsDetectedOrHarmless`.
`ParityArrayTest.detectsTwoFlipsInOneElement` tries all pairs. `CheckedRecordsTest`.

**Cost** One multiplication per written value and per verified word. `EngineBenchmark` with 1.5 million people, on two
threads of a loaded machine, alternating: `endemic` took 13.0, 12.3 and 9.5 ms of CPU time per tick instead of 12.3, 11.4 and 11.0,
of which verification took about 0.43 instead of 0.15. One run of `dense` took 175 ms, against 149 and 159.

The reverse index, which only directed graphs have, takes 8 instead of 4 bytes per vertex and local edge. On a directed graph of 200,000
people, on one thread of a loaded machine, alternating, `endemic` took 10.6, 9.3 and 14.0 ms of CPU time per tick instead of 11.5, 11.7
and 9.8. The noise is larger than the effect.
