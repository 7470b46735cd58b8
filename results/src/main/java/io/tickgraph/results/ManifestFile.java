package io.tickgraph.results;

import static io.tickgraph.results.JsonFiles.MAPPER;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.GraphJson;
import io.tickgraph.graph.GraphOrigin;
import io.tickgraph.graph.InputChecks;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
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

    /** Version 1 has no {@code run.json}, model jar, {@code graph_origin} or {@code last_source_tick}. */
    private static final int FORMAT_VERSION = 2;

    private static final String GRAPH_ORIGIN_KEY = "graph_origin";
    private static final String LAST_SOURCE_TICK_KEY = "last_source_tick";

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
                .put("version", BuildInfo.readProductVersion())
                .put("graph_hash", graphHash));
    }

    static ManifestFile createForRun(Provenance provenance) throws IOException {
        ManifestFile manifest = createForGraph(provenance.graph().contentHash());
        if (!provenance.graph().origin().equals(GraphOrigin.UNKNOWN)) {
            manifest.root.set(
                    GRAPH_ORIGIN_KEY, MAPPER.valueToTree(provenance.graph().origin()));
        }
        ManifestLineage.writeLineage(provenance, manifest.root);
        return manifest;
    }

    /**
     * Returns an empty result if {@code file} does not exist.
     *
     * @throws InvalidInputException if it is not a manifest
     */
    public static Optional<ManifestFile> readFile(Path file) throws IOException {
        return readFile(file, "Delete it, or choose another directory.");
    }

    /** Like {@link #readFile(Path)}; {@code advice} ends the error message. */
    public static Optional<ManifestFile> readFile(Path file, String advice) throws IOException {
        if (!Files.isRegularFile(file)) {
            return Optional.empty();
        }
        return Optional.of(new ManifestFile(JsonFiles.readObject(file, "graph_hash")
                .orElseThrow(() ->
                        new InvalidInputException(file + " is damaged or is not a tickgraph manifest. " + advice))));
    }

    /** Returns false if {@code file} does not exist or is not a manifest. */
    static boolean listsFile(Path file, String name) throws IOException {
        return Files.isRegularFile(file)
                && JsonFiles.readObject(file, "graph_hash")
                        .filter(root -> root.path("files").has(name))
                        .isPresent();
    }

    /** Returns {@code columns} as the JSON array that a manifest has for each file. */
    public static String formatColumns(List<TableColumn> columns) {
        return MAPPER.valueToTree(columns).toString();
    }

    /** Stores the record {@code value} under the top-level {@code key}. */
    public void setValue(String key, Object value) {
        root.set(key, MAPPER.valueToTree(value));
    }

    /** Returns an empty result if the top-level {@code key} is absent, or is not a complete record of {@code type}. */
    public <T> Optional<T> findValue(String key, Class<T> type) {
        try {
            return Optional.ofNullable(MAPPER.readerFor(type)
                    .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
                    .readValue(root.has(key) ? root.get(key) : MAPPER.nullNode()));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Lists the file {@code name}, whose content is currently at {@code contentPath}. */
    public void addFile(String name, Path contentPath, List<TableColumn> columns) throws IOException {
        addFile(name, new WrittenFile(columns, computeSha256(contentPath)));
    }

    /** For an output table, {@link #setTicks} must have been called. */
    public void addFile(String name, WrittenFile file) {
        ObjectNode entry = addHash(name, file.sha256());
        file.lastSourceTick().ifPresent(tick -> {
            if (tick != root.path("final_tick").intValue()) {
                entry.put(LAST_SOURCE_TICK_KEY, tick);
            }
        });
        List<ColumnFormat> formats =
                file.columns().stream().map(ColumnFormat::ofNumbers).toList();
        List<TableColumn> columns = (name.endsWith(".parquet") ? ColumnFormat.deduplicateNames(formats) : formats)
                .stream().map(ColumnFormat::column).toList();
        entry.set("columns", MAPPER.valueToTree(columns));
    }

    /** Lists the file {@code name} without columns, and returns its entry. */
    ObjectNode addHash(String name, String sha256) {
        ObjectNode entry = MAPPER.createObjectNode().put("sha256", sha256);
        entriesByFileName.put(name, entry);
        return entry;
    }

    /** Returns whether {@code file} is listed and has the listed content. */
    public boolean isIntact(Path file) throws IOException {
        JsonNode entry = entriesByFileName.get(String.valueOf(file.getFileName()));
        return entry != null
                && Files.isRegularFile(file)
                && entry.path("sha256").asText().equals(computeSha256(file));
    }

    public void writeFile(Path file) throws IOException {
        JsonFiles.writeObject(file, completeTree());
    }

    /** Returns the SHA-256 of the file that {@link #writeFile} writes. */
    String computeFileHash() {
        return DigestUtils.sha256Hex(JsonFiles.formatObject(completeTree()));
    }

    private ObjectNode completeTree() {
        root.putObject("files").setAll(entriesByFileName);
        return root;
    }

    /** Refuses the manifest of a later release, which was read from {@code file}. */
    public void checkReadable(Path file) {
        InputChecks.checkRange(
                file + ": format_version", root.path("format_version").asLong(), 1, FORMAT_VERSION);
    }

    public boolean hasCurrentFormat() {
        return root.path("format_version").asLong() == FORMAT_VERSION;
    }

    public boolean isFromThisRelease() throws IOException {
        return hasCurrentFormat() && root.path("version").asText().equals(BuildInfo.readProductVersion());
    }

    public String getGraphHash() {
        return root.path("graph_hash").asText();
    }

    public GraphOrigin parseGraphOrigin() {
        return root.has(GRAPH_ORIGIN_KEY)
                ? GraphJson.parseJson(
                        root.get(GRAPH_ORIGIN_KEY).toString(), GraphOrigin.class, GRAPH_ORIGIN_KEY + " in " + FILE_NAME)
                : GraphOrigin.UNKNOWN;
    }

    /** Returns the scenarios of the run and its ancestors, without their jars, by the first tick that each governs. */
    public NavigableMap<Integer, Scenario> parseLineage() {
        return ManifestLineage.parseLineage(root);
    }

    public int parseFirstTick(int maxTick) {
        return root.has("first_tick") ? ManifestLineage.parseTick(root, "first_tick", 0, maxTick) : 0;
    }

    public int parseFinalTick(int maxTick) {
        return ManifestLineage.parseTick(root, "final_tick", 0, maxTick);
    }

    /** Returns {@link WrittenFile#lastSourceTick}, which is -1 if the cluster had stored no output yet. */
    public int parseLastSourceTick(String fileName, int maxTick) {
        JsonNode entry = entriesByFileName.get(fileName);
        return entry != null && entry.has(LAST_SOURCE_TICK_KEY)
                ? ManifestLineage.parseTick(entry, LAST_SOURCE_TICK_KEY, -1, maxTick)
                : parseFinalTick(maxTick);
    }

    /** Names the values that describe the results otherwise than the manifest of their recomputation does. */
    public List<String> listDifferingKeys(ManifestFile expected) {
        var keys = new ArrayList<String>();
        if (!root.path("final_digest").equals(expected.root.path("final_digest"))) {
            keys.add("final_digest");
        }
        if (hasCurrentFormat()) { // Release 0.2.0 listed some columns under other names than their files have.
            expected.entriesByFileName.forEach((name, entry) -> {
                if (!entriesByFileName.getOrDefault(name, entry).path("columns").equals(entry.path("columns"))) {
                    keys.add("the columns of " + name);
                }
            });
        }
        return keys;
    }

    /** Returns whether this manifest has no {@code graph_origin}, or that of {@code other}. */
    public boolean isGraphOriginConfirmedBy(ManifestFile other) {
        return !root.has(GRAPH_ORIGIN_KEY) || root.get(GRAPH_ORIGIN_KEY).equals(other.root.get(GRAPH_ORIGIN_KEY));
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
    public boolean hasFileList() {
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
                && Stream.of("format_version", "first_tick", "final_tick")
                        .allMatch(key -> root.path(key).equals(other.root.path(key)));
    }

    static String computeSha256(Path file) throws IOException {
        return new DigestUtils(DigestUtils.getSha256Digest()).digestAsHex(file);
    }
}
