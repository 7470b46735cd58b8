package io.tickgraph.engine.results;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/** The content of {@code manifest.json}. It depends on neither the engine nor the graph's sharding. */
public final class ManifestFile {
    public static final String FILE_NAME = "manifest.json";

    private static final int FORMAT_VERSION = 1;
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final ObjectNode root;
    private final SortedMap<String, JsonNode> entriesByFileName = new TreeMap<>();

    private ManifestFile(ObjectNode root) {
        this.root = root;
        root.path("files").properties().forEach(entry -> entriesByFileName.put(entry.getKey(), entry.getValue()));
    }

    /** Creates the manifest of files that are derived from several runs. */
    public static ManifestFile createForGraph(String graphHash) throws IOException {
        return new ManifestFile(MAPPER.createObjectNode()
                .put("format_version", FORMAT_VERSION)
                .put("version", readProductVersion())
                .put("graph_hash", graphHash));
    }

    static ManifestFile createForRun(Provenance provenance) throws IOException {
        ManifestFile manifest = createForGraph(provenance.graph().contentHash());
        describeInputs(provenance, manifest.root);
        return manifest;
    }

    /**
     * Returns an empty result if {@code file} does not exist.
     *
     * @throws InvalidInputException if it is not a manifest
     */
    public static Optional<ManifestFile> readFile(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            return Optional.empty();
        }
        String message = file + " is damaged or is not a tickgraph manifest. Delete it, or choose another directory.";
        try {
            if (MAPPER.readTree(Files.readAllBytes(file)) instanceof ObjectNode root && root.has("graph_hash")) {
                return Optional.of(new ManifestFile(root));
            }
        } catch (JacksonException exception) {
            throw new InvalidInputException(message, exception);
        }
        throw new InvalidInputException(message);
    }

    public static String readProductVersion() throws IOException {
        try (InputStream input = Objects.requireNonNull(ManifestFile.class.getResourceAsStream("version.txt"))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8).strip();
        }
    }

    /** Returns {@code columns} as the JSON array that a manifest has for each file. */
    public static String formatColumns(List<TableColumn> columns) {
        return MAPPER.valueToTree(columns).toString();
    }

    /** Lists the file {@code name}, whose content is currently at {@code contentPath}. */
    public void addFile(String name, Path contentPath, List<TableColumn> columns) throws IOException {
        addFile(name, new WrittenFile(columns, computeSha256(contentPath)));
    }

    public void addFile(String name, WrittenFile file) {
        entriesByFileName.put(
                name,
                MAPPER.createObjectNode()
                        .put("sha256", file.sha256())
                        .set("columns", MAPPER.valueToTree(file.columns())));
    }

    /** Returns whether {@code file} is listed and has the listed content. */
    public boolean isIntact(Path file) throws IOException {
        JsonNode entry = entriesByFileName.get(String.valueOf(file.getFileName()));
        return entry != null
                && Files.isRegularFile(file)
                && entry.path("sha256").asText().equals(computeSha256(file));
    }

    public void writeFile(Path file) throws IOException {
        root.putObject("files").setAll(entriesByFileName);
        try (var pending = new PendingFile(file)) {
            Files.writeString(pending.getPartialPath(), root.toPrettyString() + "\n");
            pending.commitFile();
        }
    }

    /** {@code lastTick} is the last tick of the result files; it is below the scenario's for an unfinished run. */
    void setTicks(int firstTick, int lastTick, long digest) {
        if (firstTick > 0) {
            root.put("first_tick", firstTick);
        }
        root.put("final_tick", lastTick).put("final_digest", HexFormat.of().toHexDigits(digest));
    }

    void copyEntry(String name, ManifestFile source) {
        entriesByFileName.put(name, source.entriesByFileName.get(name));
    }

    /** Returns false for a manifest of release 0.1.0. */
    boolean hasFileList() {
        return root.has("files");
    }

    public List<TableColumn> getColumns(String fileName) throws IOException {
        return List.of(MAPPER.treeToValue(
                Objects.requireNonNull(entriesByFileName.get(fileName)).get("columns"), TableColumn[].class));
    }

    public Set<String> getFileNames() {
        return Set.copyOf(entriesByFileName.keySet());
    }

    boolean hasSameInputs(ManifestFile other) {
        return Stream.of("version", "graph_hash", "scenario", "fork_tick", "parent")
                .allMatch(key ->
                        root.path(key).toString().equals(other.root.path(key).toString()));
    }

    boolean hasSameTicks(ManifestFile other) {
        return hasSameInputs(other)
                && Stream.of("first_tick", "final_tick")
                        .allMatch(key -> root.path(key).equals(other.root.path(key)));
    }

    private static void describeInputs(Provenance provenance, ObjectNode target) throws IOException {
        target.put("seed", provenance.scenario().getSeed())
                .put("model_hash", provenance.scenario().computeModelHash())
                .set("scenario", MAPPER.readTree(provenance.scenario().toJson()));
        if (provenance.origin().isPresent()) {
            target.put("fork_tick", provenance.origin().get().forkTick());
            describeInputs(provenance.origin().get().parent(), target.putObject("parent"));
        }
    }

    private static String computeSha256(Path file) throws IOException {
        return new DigestUtils(DigestUtils.getSha256Digest()).digestAsHex(file);
    }
}
