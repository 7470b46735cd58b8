package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkInput;
import static io.tickgraph.graph.InputChecks.checkRange;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The texts of the ids in one range of numbers. docs/graphs.md specifies the layout. Thread-safe. */
public final class IdFile {
    /** The ASCII bytes "TGIDS01" and a line feed, little-endian. */
    private static final long MAGIC = 0x0A31305344494754L;

    /** Further probes bisect, which bounds their number for any distribution. */
    private static final int MAX_INTERPOLATION_COUNT = 10;

    private static final int MAX_SCAN_LENGTH = 8;

    private final TextIdManifest.FileEntry entry;
    private final MemorySegment file;
    private final int idCount;
    private final Column numbers;
    private final Column textOffsets;
    private final MemorySegment texts;
    private final long firstNumber;
    private final double idsPerNumber;

    /**
     * Creates a view of {@code file}, whose SHA-256 the caller has verified.
     *
     * @throws io.tickgraph.api.InvalidInputException if its sections do not fit its size
     */
    public IdFile(TextIdManifest.FileEntry entry, MemorySegment file) {
        this.entry = entry;
        this.file = file;
        var input = new SectionInput(file);
        checkInput(input.readLong() == MAGIC, "the magic number of an id file is missing");
        idCount = input.readInt("the id count", entry.idCount(), entry.idCount());
        input.readSection(0);
        numbers = input.readColumn(idCount);
        textOffsets = input.readColumn(idCount + 1);
        checkRange("the size of the id texts", textOffsets.getLong(idCount), 0, file.byteSize());
        texts = input.readSection(textOffsets.getLong(idCount)).segment();
        input.checkEnd();
        firstNumber = idCount == 0 ? 0 : numbers.getLong(0);
        idsPerNumber = idCount == 0 ? 0 : (idCount - 1) / ((double) (numbers.getLong(idCount - 1) - firstNumber) + 1);
    }

    /** Returns which of {@code fileCount} files, a power of two, holds {@code number}. */
    public static int computeFileIndex(long number, int fileCount) {
        return (int) (number >>> (Long.SIZE - 1 - Integer.numberOfTrailingZeros(fileCount)));
    }

    /** Writes ascending {@code numbers} and, for each index into them, the UTF-8 bytes of its text. */
    public static TextIdManifest.FileEntry writeFile(long[] numbers, IntFunction<byte[]> texts, OutputStream stream)
            throws IOException {
        long[] offsets = new long[numbers.length + 1];
        for (int index = 0; index < numbers.length; index++) {
            offsets[index + 1] = offsets[index] + texts.apply(index).length;
        }
        var output = new SectionOutput(stream);
        output.writeLong(MAGIC);
        output.writeIntSection(numbers.length);
        output.writeColumn(numbers.length, index -> numbers[index]);
        output.writeColumn(offsets.length, index -> offsets[index]);
        for (int index = 0; index < numbers.length; index++) {
            for (byte value : texts.apply(index)) {
                output.writeBytes(value, 1);
            }
        }
        output.endSection();
        return new TextIdManifest.FileEntry(numbers.length, output.finishFile(), output.getSizeBytes());
    }

    TextIdManifest.FileEntry copyTo(OutputStream output) throws IOException {
        output.write(file.toArray(ValueLayout.JAVA_BYTE));
        return entry;
    }

    /** Returns the text of the id with {@code number}, or null if this file has none. */
    public @Nullable String findText(long number) {
        int index = findIndex(number);
        return index < 0 ? null : new String(readText(index), StandardCharsets.UTF_8);
    }

    /** Returns the approximate index of {@code number}, without a memory access. The file must not be empty. */
    int estimateIndex(long number) {
        return moveIndex(0, number - firstNumber);
    }

    /** Reduces the error of an estimate to about its square root, with one memory access and no unpredictable branch. */
    int refineIndex(long number, int index) {
        return moveIndex(index, number - numbers.getLong(index));
    }

    /** Returns the index of {@code number}, or -1 if it is absent. It is fast if that is near {@code estimate}. */
    int findIndexNear(long number, int estimate) {
        int step = numbers.getLong(estimate) < number ? 1 : -1;
        int index = estimate;
        for (int count = 0; count < MAX_SCAN_LENGTH && index >= 0 && index < idCount; count++, index += step) {
            if (numbers.getLong(index) == number) {
                return index;
            }
        }
        return findIndex(number);
    }

    /** Loads the start of the text at {@code index} into the cache, and returns its first byte, if it has one. */
    byte touchText(int index) {
        long start = textOffsets.getLong(index);
        return start < texts.byteSize() ? texts.get(ValueLayout.JAVA_BYTE, start) : 0;
    }

    byte[] readText(int index) {
        long start = textOffsets.getLong(index);
        byte[] bytes = new byte[Math.toIntExact(textOffsets.getLong(index + 1) - start)];
        MemorySegment.copy(texts, ValueLayout.JAVA_BYTE, start, bytes, 0, bytes.length);
        return bytes;
    }

    boolean isEmpty() {
        return idCount == 0;
    }

    private int moveIndex(int index, long numberDifference) {
        return Math.clamp(index + (long) Math.rint((double) numberDifference * idsPerNumber), 0, idCount - 1);
    }

    /** Returns -1 if {@code number} is absent. Numbers are hashes, so interpolation needs about five probes. */
    private int findIndex(long number) {
        if (idCount == 0) {
            return -1;
        }
        int low = 0;
        int high = idCount - 1;
        double lowNumber = (double) numbers.getLong(low);
        double highNumber = (double) numbers.getLong(high);
        for (int probeCount = 0; low <= high; probeCount++) {
            double fraction = probeCount < MAX_INTERPOLATION_COUNT
                    ? ((double) number - lowNumber) / (highNumber - lowNumber)
                    : 0.5;
            int index = low + Math.clamp((int) (fraction * (high - low + 1)), 0, high - low);
            long probedNumber = numbers.getLong(index);
            if (probedNumber == number) {
                return index;
            } else if (probedNumber < number) {
                low = index + 1;
                lowNumber = (double) probedNumber;
            } else {
                high = index - 1;
                highNumber = (double) probedNumber;
            }
        }
        return -1;
    }
}
