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

    private final TextIdManifest.FileEntry entry;
    private final MemorySegment file;
    private final int idCount;
    private final Column numbers;
    private final Column textOffsets;
    private final MemorySegment texts;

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
        if (index < 0) {
            return null;
        }
        long start = textOffsets.getLong(index);
        byte[] bytes =
                texts.asSlice(start, textOffsets.getLong(index + 1) - start).toArray(ValueLayout.JAVA_BYTE);
        return new String(bytes, StandardCharsets.UTF_8);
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
