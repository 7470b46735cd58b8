package io.tickgraph.engine.state;

import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.CheckedState;

/** A shard's digest. Field writes are buffered, so that their terms are computed in vectorized loops. */
final class IncrementalDigest {
    private static final int MAX_BUFFERED_COUNT = 512;

    private final long[] saltInputs;
    private final long[] oldValues;
    private final long[] newValues;
    private int bufferedCount;
    private final CheckedLong digest = new CheckedLong();

    IncrementalDigest(int vertexCount) {
        saltInputs = new long[Math.clamp(vertexCount, 1, MAX_BUFFERED_COUNT)];
        oldValues = new long[saltInputs.length];
        newValues = new long[saltInputs.length];
    }

    CheckedState getCheckedState() {
        return digest;
    }

    void addTerms(long sum) {
        digest.add(sum);
    }

    void recordWrite(long vertexId, int fieldIndex, long oldBits, long newBits) {
        int position = bufferedCount++;
        saltInputs[position] = StateDigest.computeSaltInput(vertexId, fieldIndex);
        oldValues[position] = oldBits;
        newValues[position] = newBits;
        if (position + 1 == saltInputs.length) {
            applyWrites();
        }
    }

    long computeDigest() {
        applyWrites();
        return digest.get();
    }

    private void applyWrites() {
        StateDigest.convertToSalts(saltInputs, bufferedCount);
        digest.add(StateDigest.sumSaltedTerms(saltInputs, newValues, bufferedCount)
                - StateDigest.sumSaltedTerms(saltInputs, oldValues, bufferedCount));
        bufferedCount = 0;
    }
}
