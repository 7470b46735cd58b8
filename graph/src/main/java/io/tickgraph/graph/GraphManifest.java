package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkEqual;
import static io.tickgraph.graph.InputChecks.checkInput;
import static io.tickgraph.graph.InputChecks.checkRange;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The description of a graph. Create one with {@link #assembleFromShards} or {@link #parseJson}.
 *
 * @param graphId the SHA-256 of the schema and all file entries; identifies the graph with its sharding
 * @param contentHash a fingerprint of vertices, edges and attributes that depends on neither sharding nor row order
 * @param edgeCount the number of input rows: an undirected edge counts once
 */
public record GraphManifest(
        int formatVersion,
        String graphId,
        String contentHash,
        long vertexCount,
        long edgeCount,
        int shardCount,
        double cutFraction,
        long maxDegree,
        GraphSchema schema,
        List<ShardStatistics> shards,
        TextIdManifest textIds,
        GraphOrigin origin) {
    /** The version of a graph with integer ids, whose manifest has no {@code text_ids}. */
    public static final int FORMAT_VERSION = 1;

    private static final int TEXT_ID_FORMAT_VERSION = 2;
    private static final String TEXT_IDS_KEY = "text_ids";
    private static final String ORIGIN_KEY = "origin";

    public static final int MAX_SHARD_COUNT = 4096;

    public GraphManifest {
        shards = List.copyOf(shards);
    }

    /** Derives the manifest from the statistics of all shards, in shard order. */
    public static GraphManifest assembleFromShards(GraphSchema schema, List<ShardStatistics> shards) {
        return assembleFromFiles(schema, shards, TextIdManifest.NONE);
    }

    static GraphManifest assembleFromFiles(GraphSchema schema, List<ShardStatistics> shards, TextIdManifest textIds) {
        checkRange("The graph's shard count", shards.size(), 1, MAX_SHARD_COUNT);
        for (int shard = 0; shard < shards.size(); shard++) {
            checkEqual("The shard index of a manifest entry", shards.get(shard).shard(), shard);
        }
        checkInput(
                sumShards(shards, shard -> HexFormat.fromHexDigitsToLong(shard.cutBalance())) == 0,
                "The graph's shards disagree on their cut edges: cut_balance does not sum to zero");
        long vertexCount = sumShards(shards, ShardStatistics::vertexCount);
        long edgeCount = sumShards(shards, ShardStatistics::edgeCount);
        long contentSum = sumShards(shards, shard -> HexFormat.fromHexDigitsToLong(shard.contentSum()));
        boolean hasTextIds = !textIds.equals(TextIdManifest.NONE);
        if (hasTextIds) {
            checkEqual(
                    "The sum of id_count",
                    textIds.files().stream()
                            .mapToLong(TextIdManifest.FileEntry::idCount)
                            .sum(),
                    vertexCount);
        }
        List<Object> files = List.of(schema, shards);
        List<Object> content = List.of(schema, vertexCount, edgeCount, contentSum);
        return new GraphManifest(
                hasTextIds ? TEXT_ID_FORMAT_VERSION : FORMAT_VERSION,
                hashJson(hasTextIds ? List.of(files, textIds) : files),
                hashJson(hasTextIds ? List.of(content, textIds) : content),
                vertexCount,
                edgeCount,
                shards.size(),
                sumShards(shards, ShardStatistics::cutEdgeCount) / (double) Math.max(1, edgeCount),
                shards.stream().mapToLong(ShardStatistics::maxDegree).max().orElseThrow(),
                schema,
                shards,
                textIds,
                GraphOrigin.UNKNOWN);
    }

    public GraphManifest withOrigin(GraphOrigin value) {
        return new GraphManifest(
                formatVersion,
                graphId,
                contentHash,
                vertexCount,
                edgeCount,
                shardCount,
                cutFraction,
                maxDegree,
                schema,
                shards,
                textIds,
                value);
    }

    /** Parses and validates a manifest; throws {@link io.tickgraph.api.InvalidInputException} if it is malformed. */
    public static GraphManifest parseJson(String json) {
        JsonNode tree = GraphJson.parseJson(json, JsonNode.class, "graph manifest");
        JsonNode version = tree.path("format_version");
        checkInput(version.isInt(), "Invalid graph manifest: format_version is missing or not an integer");
        checkInput(
                version.intValue() == FORMAT_VERSION || version.intValue() == TEXT_ID_FORMAT_VERSION,
                "The graph has format_version %d, but this version of tickgraph reads only %d and %d",
                version.intValue(),
                FORMAT_VERSION,
                TEXT_ID_FORMAT_VERSION);
        String completeJson = insertDefault(json, tree, TEXT_IDS_KEY, TextIdManifest.NONE);
        completeJson = insertDefault(completeJson, tree, ORIGIN_KEY, GraphOrigin.UNKNOWN);
        GraphManifest manifest = GraphJson.parseJson(completeJson, GraphManifest.class, "graph manifest");
        checkInput(
                manifest.equals(assembleFromFiles(manifest.schema, manifest.shards, manifest.textIds)
                        .withOrigin(manifest.origin)),
                "Invalid graph manifest: graph_id or the totals do not match the schema and the shard entries. "
                        + "Restore the file, or generate or import the graph again.");
        return manifest;
    }

    /** Inserting the default as text keeps the line numbers in error messages. */
    private static String insertDefault(String json, JsonNode tree, String key, Record value) {
        return tree.has(key)
                ? json
                : json.replaceFirst("\\{", "{\"" + key + "\":" + GraphJson.formatCompact(value) + ",");
    }

    public String toJson() {
        ObjectNode tree = GraphJson.toTree(this);
        if (!hasTextIds()) {
            tree.remove(TEXT_IDS_KEY);
        }
        if (origin.equals(GraphOrigin.UNKNOWN)) {
            tree.remove(ORIGIN_KEY);
        }
        return tree.toPrettyString() + "\n";
    }

    public boolean hasTextIds() {
        return !textIds.files().isEmpty();
    }

    /** Returns the total size of the shard files and the id files. */
    public long computeSizeBytes() {
        return sumShards(shards, ShardStatistics::sizeBytes)
                + textIds.files().stream()
                        .mapToLong(TextIdManifest.FileEntry::sizeBytes)
                        .sum();
    }

    private static long sumShards(List<ShardStatistics> shards, ToLongFunction<ShardStatistics> term) {
        return shards.stream().mapToLong(term).sum();
    }

    private static String hashJson(Object value) {
        byte[] json = GraphJson.formatCompact(value).getBytes(StandardCharsets.UTF_8);
        return HexFormat.of().formatHex(ShardFormat.createSha256().digest(json));
    }
}
