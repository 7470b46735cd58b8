package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkInput;
import static io.tickgraph.graph.InputChecks.checkRange;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The manifest entry of a graph's text ids. It depends on the set of ids only.
 *
 * @param files one entry per {@link IdFile}; empty if the ids are integers
 * @param reassignedNumbers see {@link io.tickgraph.api.TextIdNumbering}
 */
public record TextIdManifest(List<FileEntry> files, Map<String, Long> reassignedNumbers) {
    public static final int MAX_FILE_COUNT = 256;
    public static final TextIdManifest NONE = new TextIdManifest(List.of(), Map.of());

    /** The size and hash of one id file. */
    public record FileEntry(int idCount, String sha256, long sizeBytes) {
        public FileEntry {
            checkRange("id_count", idCount, 0, Integer.MAX_VALUE - 1);
            checkRange("size_bytes", sizeBytes, 0, Long.MAX_VALUE / GraphManifest.MAX_SHARD_COUNT);
            checkInput(
                    sha256.matches("[0-9a-f]{64}"), "sha256 of an id file must have 64 lowercase hexadecimal digits");
        }
    }

    public TextIdManifest {
        files = List.copyOf(files);
        reassignedNumbers = Collections.unmodifiableMap(new TreeMap<>(reassignedNumbers));
        checkInput(
                Integer.bitCount(files.size()) <= 1 && files.size() <= MAX_FILE_COUNT,
                "text_ids has %d files, expected a power of two up to %d",
                files.size(),
                MAX_FILE_COUNT);
        reassignedNumbers.values().forEach(number -> checkRange("A reassigned number", number, 0, Long.MAX_VALUE));
    }
}
