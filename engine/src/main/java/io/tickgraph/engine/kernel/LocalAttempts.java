package io.tickgraph.engine.kernel;

import static io.tickgraph.engine.kernel.AttemptList.RECORD_LENGTH;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The attempts with a payload that are in transit on local edges: their number, and a list of those that may succeed. The order of the
 * list depends on when they were drawn, so neither the hash nor a capture does.
 */
final class LocalAttempts implements CheckedState {
    private final AttemptList list = new AttemptList();
    private final CheckedLong sentCount = new CheckedLong();
    private long listHash;
    private boolean isCorrupt;

    /** Returns the list, which may grow between {@link #clear} and {@link #finishSending}. */
    AttemptList getList() {
        return list;
    }

    long getSentCount() {
        return sentCount.get();
    }

    /** Must precede the use of the list in a later tick. */
    void verifyList() {
        isCorrupt = !isIntact();
        if (isCorrupt) {
            throw new CorruptStateException("The attempts in transit do not match their checksum");
        }
    }

    void clear() {
        listHash = 0;
        list.clearAndTrim();
        sentCount.set(0);
    }

    void finishSending(int count) {
        listHash = list.hashRecords();
        sentCount.set(count);
    }

    long hashState() {
        return Checksums.extendHash(sentCount.get(), listHash);
    }

    void writeState(ByteWriter output) {
        long[] records = list.getRecords();
        int[] starts = IntStream.range(0, list.getSize())
                .map(index -> index * RECORD_LENGTH)
                .toArray();
        IntArrays.quickSort(
                starts,
                (left, right) -> records[left] != records[right]
                        ? Long.compare(records[left], records[right])
                        : Arrays.compare(records, left, left + RECORD_LENGTH, records, right, right + RECORD_LENGTH));
        output.writeVarint(sentCount.get());
        output.writeVarint(starts.length);
        for (int start : starts) {
            for (int index = start; index < start + RECORD_LENGTH; index++) {
                output.writeVarint(records[index]);
            }
        }
    }

    void restoreState(ByteReader input) {
        int count = input.readCount();
        for (int remainingCount = input.readCount(count); remainingCount > 0; remainingCount--) {
            list.append(input.readVarint(), input.readVarint(), input.readVarint(), input.readVarint());
        }
        finishSending(count);
    }

    @Override
    public boolean isIntact() {
        return !isCorrupt
                && sentCount.isIntact()
                && Integer.compareUnsigned(list.getSize(), list.getRecords().length / RECORD_LENGTH) <= 0
                && listHash == list.hashRecords();
    }

    @Override
    public void flipBit(long bitIndex) {
        int index = (int) (bitIndex / Long.SIZE % (list.getSize() * RECORD_LENGTH + 1));
        if (index == 0) {
            sentCount.flipBit(bitIndex);
        } else {
            list.getRecords()[index - 1] ^= 1L << bitIndex;
        }
    }
}
