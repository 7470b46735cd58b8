package io.tickgraph.server.archive;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.state.ArchivedRun;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.server.archive.store.ObjectStore;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.MalformedDataException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Version 1 of the stored format, which every later release must read.
 *
 * <p>{@code manifests/GENERATION} has the line {@code tickgraph-archive VERSION SHA256}, and then an {@link ArchivedRun} with that
 * hash. The highest generation is current. {@code files/GENERATION-SHA256} is a blob that was uploaded for that generation.
 */
final class ArchiveLayout {
    static final String MANIFESTS_DIRECTORY = "manifests";
    static final String FILES_DIRECTORY = "files";

    private static final int FORMAT_VERSION = 1;
    private static final int MAX_MANIFEST_BYTES = 256 << 20;
    private static final int MAX_HEADER_BYTES = 128;
    private static final Pattern HEADER = Pattern.compile("tickgraph-archive (\\d{1,9}) (\\p{XDigit}{64})\n");
    private static final Pattern MANIFEST_NAME = Pattern.compile("\\d{10}");

    /** Matches the names that a writer creates, including those of its temporary files. */
    private static final Pattern OWN_NAME = Pattern.compile("(\\d{10})(?:-[0-9a-f]{64})?(?:\\.[0-9a-f-]{36}\\.tmp)?");

    private ArchiveLayout() {}

    static String getManifestName(long generation) {
        return MANIFESTS_DIRECTORY + "/" + formatGeneration(generation);
    }

    static String getFileName(long generation, BlobRef blob) {
        return FILES_DIRECTORY + "/" + formatGeneration(generation) + "-" + blob.sha256();
    }

    private static String formatGeneration(long generation) {
        return String.format(Locale.ROOT, "%010d", generation);
    }

    /** Returns the sizes of the files in {@code directory}, by their full names. */
    static Map<String, Long> listSizes(ObjectStore store, String directory) throws IOException {
        return store.listFiles(directory).entrySet().stream()
                .collect(Collectors.toMap(entry -> directory + "/" + entry.getKey(), Map.Entry::getValue));
    }

    /** Returns the generation in a full file name, unless another program has created the file. */
    static OptionalLong parseGeneration(String fileName) {
        Matcher matcher = OWN_NAME.matcher(fileName.substring(fileName.indexOf('/') + 1));
        return matcher.matches() ? OptionalLong.of(Long.parseLong(matcher.group(1))) : OptionalLong.empty();
    }

    /** Returns 0 if the store has no manifest. */
    static long findLatestGeneration(ObjectStore store) throws IOException {
        return store.listFiles(MANIFESTS_DIRECTORY).keySet().stream()
                .filter(MANIFEST_NAME.asMatchPredicate())
                .mapToLong(Long::parseLong)
                .max()
                .orElse(0);
    }

    static byte[] encodeManifest(ArchivedRun run) {
        byte[] body = run.encode();
        byte[] header = ("tickgraph-archive " + FORMAT_VERSION + " " + DigestUtils.sha256Hex(body) + "\n")
                .getBytes(StandardCharsets.US_ASCII);
        return ByteBuffer.allocate(header.length + body.length)
                .put(header)
                .put(body)
                .array();
    }

    static ArchivedRun readManifest(ArchiveUrl url, ObjectStore store, long generation) throws IOException {
        String name = getManifestName(generation);
        byte[] content;
        try (InputStream input = store.openFile(name)) {
            content = input.readNBytes(MAX_MANIFEST_BYTES);
        }
        Matcher header = HEADER.matcher(
                new String(content, 0, Math.min(content.length, MAX_HEADER_BYTES), StandardCharsets.US_ASCII));
        if (!header.lookingAt()) {
            throw new DamagedArchiveException(url, name, "does not start with a manifest's header");
        }
        if (Integer.parseInt(header.group(1)) != FORMAT_VERSION) {
            throw new InvalidInputException(url + "/" + name + " has the format version " + header.group(1)
                    + ", expected " + FORMAT_VERSION + ". Use the release that wrote it, or a later one");
        }
        byte[] body = Arrays.copyOfRange(content, header.end(), content.length);
        if (!DigestUtils.sha256Hex(body).equals(header.group(2))) {
            throw new DamagedArchiveException(url, name, "does not have the hash in its header");
        }
        try {
            return ArchivedRun.decode(body);
        } catch (IllegalStateException | MalformedDataException exception) {
            throw new InvalidInputException(
                    "This release cannot decode " + url + "/" + name
                            + ". Use the release that wrote it, or a later one",
                    exception);
        }
    }
}
