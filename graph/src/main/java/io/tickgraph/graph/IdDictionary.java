package io.tickgraph.graph;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Maps the numbers of vertices back to the user's text ids. Thread-safe. */
public final class IdDictionary {
    /** The dictionary of a graph whose ids are integers. */
    public static final IdDictionary EMPTY = new IdDictionary(0, List.<IdFile>of()::get);

    /** How the engines name a vertex in an error message. */
    private static final Pattern NUMBER_IN_MESSAGE = Pattern.compile("\\b(id|vertexId)=(\\d{1,19})\\b");

    private static final int BATCH_LENGTH = 128;

    /** Among a million hashes, the error of an index falls from about 500 to 20, 4, 2 and 1. */
    private static final int REFINEMENT_COUNT = 4;

    private final int fileCount;
    private final IntFunction<IdFile> files;

    public IdDictionary(int fileCount, IntFunction<IdFile> files) {
        this.fileCount = fileCount;
        this.files = files;
    }

    /** Maps the id files of {@code manifest} into {@code arena} and checks their SHA-256, in parallel. */
    public static IdDictionary mapFiles(GraphManifest manifest, IntFunction<Path> paths, Arena arena)
            throws IOException {
        return of(manifest, verifyFiles(manifest, paths, VerifiedFile::mapContent, arena));
    }

    static List<VerifiedFile> verifyFiles(
            GraphManifest manifest, IntFunction<Path> paths, VerifiedFile.Access access, Arena arena)
            throws IOException {
        List<TextIdManifest.FileEntry> entries = manifest.textIds().files();
        return ShardTasks.mapShards(
                entries.size(),
                Runtime.getRuntime().availableProcessors(),
                index ->
                        VerifiedFile.open(paths.apply(index), entries.get(index).sha256(), access, arena));
    }

    static IdDictionary of(GraphManifest manifest, List<VerifiedFile> contents) {
        List<IdFile> files = IntStream.range(0, contents.size())
                .mapToObj(index -> new IdFile(
                        manifest.textIds().files().get(index),
                        contents.get(index).content()))
                .toList();
        return new IdDictionary(files.size(), files::get);
    }

    IdFile getFile(int index) {
        return files.apply(index);
    }

    public boolean hasTextIds() {
        return fileCount > 0;
    }

    /** Returns the text id with {@code number}, or null if the graph has none. */
    public @Nullable String findText(long number) {
        return number < 0 || fileCount == 0
                ? null
                : files.apply(IdFile.computeFileIndex(number, fileCount)).findText(number);
    }

    /**
     * Returns the UTF-8 bytes of the text id with each of {@code numbers}, or null where the graph has none. Each step
     * is a short loop over a batch, so that the cache misses of its numbers overlap.
     */
    public byte[][] findTexts(long[] numbers) {
        byte[][] texts = new byte[numbers.length][];
        int capacity = Math.min(numbers.length, BATCH_LENGTH);
        var batchFiles = new IdFile[capacity];
        int[] positions = new int[capacity];
        int[] indexes = new int[capacity];
        byte[] firstBytes = new byte[capacity];
        for (int next = 0; next < numbers.length && hasTextIds(); ) {
            int count = 0;
            for (; next < numbers.length && count < capacity; next++) {
                IdFile file = numbers[next] < 0 ? null : files.apply(IdFile.computeFileIndex(numbers[next], fileCount));
                if (file != null && !file.isEmpty()) {
                    batchFiles[count] = file;
                    positions[count] = next;
                    indexes[count++] = file.estimateIndex(numbers[next]);
                }
            }
            for (int round = 0; round < REFINEMENT_COUNT; round++) {
                for (int item = 0; item < count; item++) {
                    indexes[item] = batchFiles[item].refineIndex(numbers[positions[item]], indexes[item]);
                }
            }
            for (int item = 0; item < count; item++) {
                firstBytes[item] = batchFiles[item].touchText(indexes[item]);
            }
            for (int item = 0; item < count; item++) {
                int index = batchFiles[item].findIndexNear(numbers[positions[item]], indexes[item]);
                texts[positions[item]] = index < 0 ? null : batchFiles[item].readText(index);
            }
        }
        return texts;
    }

    /** Like {@link #findTexts}, for numbers that must all have a text. */
    public byte[][] getTexts(long[] numbers) {
        byte[][] texts = findTexts(numbers);
        for (int index = 0; index < numbers.length; index++) {
            if (texts[index] == null) {
                throw new IllegalArgumentException(
                        "The graph's id files have no text for the vertex number " + numbers[index]);
            }
        }
        return texts;
    }

    /** Returns the id of the vertex with {@code number} as the user wrote it: its text, or the number itself. */
    public String formatId(long number) {
        return hasTextIds()
                ? new String(getTexts(new long[] {number})[0], StandardCharsets.UTF_8)
                : Long.toString(number);
    }

    /** Returns whether {@link #translateMessage} may change {@code message}. */
    public static boolean containsVertexNumber(String message) {
        return NUMBER_IN_MESSAGE.matcher(message).find();
    }

    /** Replaces each {@code id=NUMBER} and {@code vertexId=NUMBER} in an error message with the quoted text id. */
    public String translateMessage(String message) {
        return NUMBER_IN_MESSAGE.matcher(message).replaceAll(match -> {
            String text = findText(Long.parseUnsignedLong(match.group(2)));
            return Matcher.quoteReplacement(
                    text == null ? match.group() : match.group(1) + "=" + GraphJson.formatCompact(text));
        });
    }
}
