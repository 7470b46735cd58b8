package io.tickgraph.cli.graph;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.cli.console.TextTable;
import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.AttributeType;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.results.GraphExporter;
import io.tickgraph.results.LockFile;
import io.tickgraph.scenario.OutputFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tickgraph graph export}. */
@Command(
        name = "export",
        description = "Write a graph's edges and people as tables, and print the command that imports them.")
public final class GraphExportCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "GRAPH", description = "Graph directory.")
    private Path graphDirectory;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            required = true,
            description = "Directory for edges.FORMAT and people.FORMAT.")
    private Path outputDirectory;

    @Option(names = "--format", paramLabel = "FORMAT", description = "csv or parquet. Default: csv.")
    private OutputFormat format = OutputFormat.CSV;

    @Override
    public Integer call() throws IOException {
        Path edgeFile = outputDirectory.resolve("edges." + format.getExtension());
        Path peopleFile = outputDirectory.resolve("people." + format.getExtension());
        try (Graph graph = Graph.open(graphDirectory);
                var _ = LockFile.lockOutputFile(edgeFile);
                var _ = LockFile.lockOutputFile(peopleFile)) {
            // Users' original data often has these names, and columns that the graph lacks.
            for (Path file : List.of(edgeFile, peopleFile)) {
                checkInput(!Files.exists(file), "%s already exists. Delete it, or choose another --output.", file);
            }
            // writeTables detects a change of the graph's files, so this read precedes it.
            String importCommand = formatImportCommand(graph, edgeFile, peopleFile);
            try (ProgressBar progressBar = ProgressBar.createForPeople("write")) {
                GraphExporter.writeTables(graph, edgeFile, peopleFile, progressBar::setProgress);
            }
            command.commandLine()
                    .getErr()
                    .println("Wrote " + edgeFile + " and " + peopleFile
                            + ". This command imports them as the same graph:");
            command.commandLine().getOut().println(importCommand);
        }
        return ExitCode.OK;
    }

    /** The options state what the tables cannot: the direction and, in CSV, the types. */
    private String formatImportCommand(Graph graph, Path edgeFile, Path peopleFile) {
        GraphSchema schema = graph.getManifest().schema();
        var words = new ArrayList<>(
                List.of("tickgraph graph import", quotePath(edgeFile), "--people", quotePath(peopleFile)));
        words.add(schema.directed() ? "--directed" : "--undirected");
        words.add("--id-column " + GraphExporter.deriveIdColumnName(schema));
        words.add(graph.getManifest().hasTextIds() ? "--ids text" : "--ids integer");
        words.add("--similar-labels keep");
        if (schema.findEdgeAttribute(GraphSchema.WEIGHT) > 0) {
            words.add("--layer-first");
        }
        Predicate<Attribute> isCategorical = attribute -> attribute.type() == AttributeType.CATEGORICAL;
        Predicate<Attribute> isFurther =
                attribute -> !Set.of(GraphSchema.WEIGHT, GraphSchema.LAYER).contains(attribute.name());
        if (schema.edgeAttributes().stream().anyMatch(isFurther)) {
            words.add("--source-column position:1 --target-column position:2");
            for (String name : List.of(GraphSchema.WEIGHT, GraphSchema.LAYER)) {
                words.add("--" + name + "-column " + (schema.findEdgeAttribute(name) < 0 ? "none" : name));
            }
            addColumns(words, "--edge-attributes", schema.edgeAttributes(), 2, isFurther.and(isCategorical.negate()));
            addColumns(words, "--edge-categorical", schema.edgeAttributes(), 2, isFurther.and(isCategorical));
        }
        if (format == OutputFormat.CSV) {
            words.add("--header --escaped-formulas");
            if (GraphExporter.hasLineBreaks(graph)) {
                words.add("--multiline-fields");
            }
            addColumns(words, "--categorical", schema.vertexAttributes(), 1, isCategorical);
        }
        return String.join(" ", words) + " --output GRAPH";
    }

    /** Adds {@code option} with the positions of the selected {@code attributes}, if there are any. */
    private static void addColumns(
            List<String> words,
            String option,
            List<Attribute> attributes,
            int idColumnCount,
            Predicate<Attribute> isSelected) {
        boolean hasNumericName =
                attributes.stream().anyMatch(attribute -> attribute.name().matches("[0-9]+"));
        String positions = IntStream.range(0, attributes.size())
                .filter(index -> isSelected.test(attributes.get(index)))
                .mapToObj(index -> (hasNumericName ? "position:" : "") + (idColumnCount + index + 1))
                .collect(Collectors.joining(","));
        if (!positions.isEmpty()) {
            words.add(option + " " + positions);
        }
    }

    private static String quotePath(Path path) {
        String text = TextTable.sanitizeText(path.toString());
        return text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
    }
}
