package io.tickgraph.graph.importer;

import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.ShardStatistics;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The result of an import.
 *
 * @param vertexImbalance the vertex count of the largest shard, divided by the mean
 * @param edgeImbalance the degree sum of the largest shard, divided by the mean
 * @param notes the decisions that the importer made and the irregularities that it found
 */
public record ImportReport(
        ImportFormat format,
        GraphManifest manifest,
        long isolatedVertexCount,
        long selfLoopCount,
        double vertexImbalance,
        double edgeImbalance,
        List<String> notes) {
    private static final int MAX_LISTED_CATEGORY_COUNT = 12;

    static ImportReport createReport(
            ImportFormat format,
            GraphManifest manifest,
            ParsedGraph graph,
            int[] shardByVertex,
            Set<String> readerNotes) {
        long[] degreeSums = new long[manifest.shardCount()];
        for (int vertex = 0; vertex < shardByVertex.length; vertex++) {
            degreeSums[shardByVertex[vertex]] += graph.degrees()[vertex];
        }
        return new ImportReport(
                format,
                manifest,
                Arrays.stream(graph.degrees()).filter(degree -> degree == 0).count(),
                graph.selfLoopCount(),
                computeImbalance(manifest.shards().stream().mapToLong(ShardStatistics::vertexCount)),
                computeImbalance(Arrays.stream(degreeSums)),
                List.copyOf(readerNotes));
    }

    private static double computeImbalance(LongStream sizes) {
        var statistics = sizes.summaryStatistics();
        return statistics.getSum() == 0 ? 1 : statistics.getMax() / statistics.getAverage();
    }

    /** Returns the report as lines of text. */
    public String formatText() {
        String summary = String.format(
                Locale.ROOT,
                """
                Format:             %s, %s
                Vertices:           %d (%d without edges)
                Edges:              %d (%d self-loops)
                Maximum degree:     %d
                Person attributes:  %s
                Edge attributes:    %s
                Shards:             %d (largest: %.2f times the mean in vertices, %.2f in edges)
                Cut fraction:       %.2f%%
                """,
                format.getOptionValue(),
                manifest.schema().directed() ? "directed" : "undirected",
                manifest.vertexCount(),
                isolatedVertexCount,
                manifest.edgeCount(),
                selfLoopCount,
                manifest.maxDegree(),
                describeAttributes(manifest.schema().vertexAttributes()),
                describeAttributes(manifest.schema().edgeAttributes()),
                manifest.shardCount(),
                vertexImbalance,
                edgeImbalance,
                100 * manifest.cutFraction());
        return summary + notes.stream().map(note -> "Note: " + note + "\n").collect(Collectors.joining());
    }

    private static String describeAttributes(List<Attribute> attributes) {
        return attributes.isEmpty()
                ? "none"
                : attributes.stream().map(ImportReport::describeAttribute).collect(Collectors.joining(", "));
    }

    private static String describeAttribute(Attribute attribute) {
        List<String> categories = attribute.categories();
        String type = switch (attribute.type()) {
            case INTEGER -> "integer";
            case FLOAT -> "float";
            case CATEGORICAL ->
                categories.size() > MAX_LISTED_CATEGORY_COUNT
                        ? categories.size() + " categories"
                        : ColumnRole.quoteNames(categories);
        };
        return attribute.name().replaceAll("\\p{Cc}", "?") + " (" + type + ")";
    }
}
