package io.tickgraph.graph.importer;

import io.tickgraph.graph.IdFile;
import io.tickgraph.graph.TextIdManifest;
import io.tickgraph.graph.spill.BucketFiles;
import io.tickgraph.graph.spill.SpillDirectory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The text ids of an import, in temporary files by the high bits of their numbers. A record has the number, the length
 * in bytes, and the UTF-8 bytes padded to whole words. Thread-safe.
 */
final class IdTextStore {
    private static final int BUCKET_COUNT = TextIdManifest.MAX_FILE_COUNT;
    private static final int HEADER_WORD_COUNT = 2;
    private static final long TARGET_FILE_BYTES = 32 << 20;

    private final BucketFiles buckets;

    IdTextStore(SpillDirectory spillDirectory) {
        buckets = new BucketFiles(spillDirectory, BUCKET_COUNT);
    }

    static void encodeRecord(long number, String text, LongArrayList words) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        words.add(number);
        words.add(bytes.length);
        ByteBuffer padded = ByteBuffer.wrap(Arrays.copyOf(bytes, Math.ceilDiv(bytes.length, Long.BYTES) * Long.BYTES));
        while (padded.hasRemaining()) {
            words.add(padded.getLong());
        }
    }

    /** Stores the records at {@code offsets} of {@code words}. */
    void addRecords(long[] words, IntArrayList offsets) throws IOException {
        try (BucketFiles.Appender appender = buckets.openAppender()) {
            offsets.forEach(offset -> appender.addRecord(
                    IdFile.computeFileIndex(words[offset], BUCKET_COUNT), words, offset, countWords(words, offset)));
        }
    }

    /** Returns the texts with {@code number}, ascending by their bytes. Reads one bucket. */
    List<String> findTexts(long number) throws IOException {
        long[] words =
                buckets.getBucket(IdFile.computeFileIndex(number, BUCKET_COUNT)).readWords();
        return streamOffsets(words, words.length)
                .filter(offset -> words[offset] == number)
                .mapToObj(offset -> decodeBytes(words, offset))
                .sorted(Arrays::compareUnsigned)
                .map(bytes -> new String(bytes, StandardCharsets.UTF_8))
                .toList();
    }

    long computeSizeBytes() {
        return IntStream.range(0, BUCKET_COUNT)
                .mapToLong(bucket -> buckets.getBucket(bucket).getWordCount() * Long.BYTES)
                .sum();
    }

    /** Returns the number of id files: 0 without texts, otherwise a power of two that depends on the texts only. */
    int computeFileCount() {
        long sizeBytes = computeSizeBytes();
        int fileCount = sizeBytes == 0 ? 0 : 1;
        while (fileCount < BUCKET_COUNT && sizeBytes > fileCount * TARGET_FILE_BYTES) {
            fileCount *= 2;
        }
        return fileCount;
    }

    /** Writes one of {@code fileCount} id files, and deletes its buckets. */
    TextIdManifest.FileEntry writeFile(int fileIndex, int fileCount, OutputStream output) throws IOException {
        var records = new LongArrayList();
        int bucketsPerFile = BUCKET_COUNT / fileCount;
        for (int index = 0; index < bucketsPerFile; index++) {
            records.addElements(
                    records.size(),
                    buckets.getBucket(fileIndex * bucketsPerFile + index).removeWords());
        }
        long[] words = records.elements();
        IntArrayList offsets = IntArrayList.toList(streamOffsets(words, records.size()));
        offsets.unstableSort((int left, int right) -> Long.compare(words[left], words[right]));
        return IdFile.writeFile(
                offsets.intStream().mapToLong(offset -> words[offset]).toArray(),
                index -> decodeBytes(words, offsets.getInt(index)),
                output);
    }

    private static IntStream streamOffsets(long[] words, int wordCount) {
        return IntStream.iterate(0, offset -> offset < wordCount, offset -> offset + countWords(words, offset));
    }

    private static int countWords(long[] words, int offset) {
        return HEADER_WORD_COUNT + Math.ceilDiv((int) words[offset + 1], Long.BYTES);
    }

    private static byte[] decodeBytes(long[] words, int offset) {
        int textWordCount = countWords(words, offset) - HEADER_WORD_COUNT;
        byte[] padded = new byte[textWordCount * Long.BYTES];
        ByteBuffer.wrap(padded).asLongBuffer().put(words, offset + HEADER_WORD_COUNT, textWordCount);
        return Arrays.copyOf(padded, (int) words[offset + 1]);
    }
}
