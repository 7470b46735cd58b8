package io.tickgraph.graph;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How a graph was created. Neither {@code graph_id} nor {@code content_hash} depends on it.
 *
 * @param command {@code generate} or {@code import}
 * @param options the command-line options that determine the graph's content
 */
public record GraphOrigin(String command, List<String> options, List<InputTable> inputs) {
    /** The origin of a graph that release 0.1.0 or 0.2.0 wrote, or that a program wrote through {@link GraphWriter}. */
    public static final GraphOrigin UNKNOWN = new GraphOrigin("", List.of(), List.of());

    /**
     * The files of one imported table.
     *
     * @param role {@code edges} or {@code people}
     * @param sha256 the hash of the concatenated files
     */
    public record InputTable(String role, String firstFileName, int fileCount, String sha256) {}

    public GraphOrigin {
        options = List.copyOf(options);
        inputs = List.copyOf(inputs);
    }

    static GraphOrigin parseJson(String json) {
        return GraphJson.parseJson(json, GraphOrigin.class, "graph origin");
    }

    /** Returns the command line and the inputs on one line. */
    public String formatText() {
        if (equals(UNKNOWN)) {
            return "not recorded";
        }
        return Stream.concat(Stream.of("tickgraph graph", command), options.stream())
                        .collect(Collectors.joining(" "))
                + inputs.stream()
                        .map(input -> "; " + input.role + ": " + input.firstFileName
                                + (input.fileCount > 1 ? " and " + (input.fileCount - 1) + " more" : ""))
                        .collect(Collectors.joining());
    }
}
