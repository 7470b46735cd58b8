package io.tickgraph.graph;

import java.io.IOException;
import java.lang.foreign.Arena;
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

    /** Returns the id of the vertex with {@code number} as the user wrote it: its text, or the number itself. */
    public String formatId(long number) {
        String text = hasTextIds() ? findText(number) : Long.toString(number);
        if (text == null) {
            throw new IllegalArgumentException("The graph's id files have no text for the vertex number " + number);
        }
        return text;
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
