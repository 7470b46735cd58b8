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
        int low = 0;
        int high = idCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (numbers.getLong(middle) < number) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        if (low == idCount || numbers.getLong(low) != number) {
            return null;
        }
        long start = textOffsets.getLong(low);
        byte[] bytes =
                texts.asSlice(start, textOffsets.getLong(low + 1) - start).toArray(ValueLayout.JAVA_BYTE);
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
