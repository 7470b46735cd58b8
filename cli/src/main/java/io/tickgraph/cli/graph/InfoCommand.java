package io.tickgraph.cli.graph;

import io.tickgraph.cli.console.TextTable;
import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphJson;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.ShardStatistics;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code graph info} command. */
@Command(name = "info", description = "Verify a graph's files and print its statistics and attributes.")
public final class InfoCommand implements Runnable {
    private static final int MAX_LISTED_CATEGORY_COUNT = 12;

    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "GRAPH", description = "Graph directory.")
    private Path graphDirectory;

    @Option(names = "--json", description = "Print a JSON object.")
    private boolean printsJson;

    @Override
    public void run() {
        PrintWriter stdout = command.commandLine().getOut();
        try (Graph graph = Graph.open(graphDirectory)) {
            Map<String, Object> properties = collectProperties(graph.getManifest());
            if (printsJson) {
                stdout.println(GraphJson.formatIndented(properties));
            } else {
                properties.forEach(
                        (name, value) -> stdout.printf("%-23s %s%n", name, TextTable.sanitizeText(value.toString())));
            }
        }
    }

    private Map<String, Object> collectProperties(GraphManifest manifest) {
        IntSummaryStatistics shardSizes = manifest.shards().stream()
                .mapToInt(ShardStatistics::vertexCount)
                .summaryStatistics();
        var properties = new LinkedHashMap<String, Object>();
        properties.put("vertex_count", manifest.vertexCount());
        properties.put("edge_count", manifest.edgeCount());
        properties.put("shard_count", manifest.shardCount());
        properties.put("cut_fraction", manifest.cutFraction());
        properties.put("max_degree", manifest.maxDegree());
        properties.put("directed", manifest.schema().directed());
        properties.put("id_type", manifest.hasTextIds() ? "text" : "integer");
        properties.put("min_shard_vertex_count", shardSizes.getMin());
        properties.put("max_shard_vertex_count", shardSizes.getMax());
        properties.put("size_bytes", manifest.computeSizeBytes());
        properties.put("vertex_attributes", describeAttributes(manifest.schema().vertexAttributes()));
        properties.put("edge_attributes", describeAttributes(manifest.schema().edgeAttributes()));
        properties.put("graph_id", manifest.graphId());
        properties.put("content_hash", manifest.contentHash());
        properties.put(
                "origin", printsJson ? manifest.origin() : manifest.origin().formatText());
        return properties;
    }

    private Object describeAttributes(List<Attribute> attributes) {
        if (printsJson) {
            return attributes;
        }
        return attributes.isEmpty()
                ? "none"
                : attributes.stream().map(InfoCommand::formatAttribute).collect(Collectors.joining(", "));
    }

    private static String formatAttribute(Attribute attribute) {
        List<String> categories = attribute.categories();
        String values = categories.size() > MAX_LISTED_CATEGORY_COUNT
                ? categories.size() + " categories"
                : String.join(", ", categories);
        return attribute.name() + " ("
                + (categories.isEmpty() ? attribute.type().name().toLowerCase(Locale.ROOT) : values) + ")";
    }
}
