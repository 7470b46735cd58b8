package io.tickgraph.cli.run;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.cli.console.TextTable;
import io.tickgraph.cli.console.Units;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.server.api.GraphStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code tickgraph graph} that operate on a cluster. */
public final class StoredGraphCommands {
    private static final int ABBREVIATED_ID_LENGTH = 12;

    private StoredGraphCommands() {}

    /** {@code tickgraph graph upload}. */
    @Command(name = "upload", description = "Store a graph on a cluster, and print its id.")
    public static final class Upload extends ClientCommand {
        @Parameters(paramLabel = "GRAPH", description = "The graph's directory.")
        private Path graphDirectory;

        @Override
        int executeCommand(ClusterClient client) throws IOException {
            GraphStatus graph;
            try (ProgressBar progressBar = ProgressBar.createForBytes("upload")) {
                graph = client.uploadGraph(graphDirectory, progressBar::setProgress);
            }
            System.out.println(graph.graphId());
            return ExitCode.OK;
        }
    }

    /** {@code tickgraph graph list}. */
    @Command(name = "list", description = "List the graphs that a cluster stores.")
    public static final class ListGraphs extends ClientCommand {
        @Option(names = "--json", description = "Print JSON with the keys of the HTTP API.")
        private boolean printsJson;

        @Override
        int executeCommand(ClusterClient client) throws IOException {
            List<GraphStatus> graphs = client.listGraphs();
            if (printsJson) {
                printJson(graphs);
            } else {
                var table = new TextTable("GRAPH", "VERTICES", "EDGES", "SHARDS", "SIZE", "RUNS");
                graphs.forEach(graph -> table.addRow(
                        abbreviateId(graph.graphId()),
                        graph.vertexCount(),
                        graph.edgeCount(),
                        graph.shardCount(),
                        Units.formatBytes(graph.sizeBytes()),
                        graph.runCount()));
                System.out.println(table);
            }
            return ExitCode.OK;
        }
    }

    /** {@code tickgraph graph delete}. */
    @Command(
            name = "delete",
            description = "Delete a graph that no run uses from a cluster. Local files are not affected.")
    public static final class Delete extends ClientCommand {
        @Parameters(paramLabel = "GRAPH", description = "The id that 'graph list' shows, or the graph's directory.")
        private String graphName;

        @Override
        int executeCommand(ClusterClient client) throws IOException {
            Path directory = Path.of(graphName);
            String id = !graphName.isEmpty() && Files.isDirectory(directory)
                    ? GraphDirectory.readManifest(directory).graphId()
                    : graphName;
            List<String> matches = client.listGraphs().stream()
                    .map(GraphStatus::graphId)
                    .filter(graphId -> id.length() >= ABBREVIATED_ID_LENGTH && graphId.startsWith(id))
                    .toList();
            if (matches.size() != 1) {
                throw new InvalidInputException("'" + graphName + "' matches " + matches.size()
                        + " graphs on the cluster, expected 1. See 'tickgraph graph list'.");
            }
            client.deleteGraph(matches.getFirst());
            System.err.println("Graph " + abbreviateId(id) + " is deleted");
            return ExitCode.OK;
        }
    }

    /** Uploads what the cluster lacks of a graph for a run, with a progress bar. */
    public static GraphStatus uploadGraph(ClusterClient client, Path graphDirectory) throws IOException {
        try (ProgressBar progressBar = ProgressBar.createForBytes("upload")) {
            return client.ensureGraph(graphDirectory, progressBar::setProgress);
        }
    }

    static String abbreviateId(String graphId) {
        return graphId.substring(0, ABBREVIATED_ID_LENGTH);
    }
}
