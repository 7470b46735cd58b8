package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;

/** The number of repeating broadcasts toward each destination shard. */
final class RepeatCounts implements CheckedState {
    /** By destination index. A last element, which stays 0, keeps the array from being empty. */
    private final int[] counts;

    private final CheckedLong total;
    private long checksum;

    RepeatCounts(int destinationCount, CheckedParts parts) {
        counts = new int[destinationCount + 1];
        total = parts.addPart(new CheckedLong());
    }

    boolean hasRepeats() {
        return total.get() > 0;
    }

    boolean hasRepeats(int destinationIndex) {
        return counts[destinationIndex] != 0;
    }

    /** Adds one of {@code changes} per destination shard. */
    void addCounts(int[] changes) {
        int change = 0;
        for (int index = 0; index < counts.length - 1; index++) {
            checksum += Checksums.weighInt(index, counts[index] + changes[index])
                    - Checksums.weighInt(index, counts[index]);
            counts[index] += changes[index];
            change += changes[index];
        }
        total.add(change);
    }

    @Override
    public boolean isIntact() {
        return Checksums.weighInts(0, counts, 0, counts.length) == checksum;
    }

    @Override
    public void flipBit(long bitIndex) {
        counts[(int) (bitIndex / Integer.SIZE % counts.length)] ^= 1 << (int) (bitIndex % Integer.SIZE);
    }
}
