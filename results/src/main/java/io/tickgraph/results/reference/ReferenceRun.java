package io.tickgraph.results.reference;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.graph.Graph;
import io.tickgraph.reference.TickSummary;
import io.tickgraph.results.OutputTables;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.ResultDirectory;
import io.tickgraph.results.ResultLayout;
import io.tickgraph.results.ResultSelection;
import io.tickgraph.results.RunDetails;
import io.tickgraph.results.StateFile;
import io.tickgraph.results.TicksWriter;
import io.tickgraph.results.WrittenFile;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOConsumer;

/** Executes a run on the reference engine and writes its result files. */
public final class ReferenceRun implements AutoCloseable {
    private final LineageExecution execution;
    private final Graph graph;
    private final ResultLayout layout;
    private final Path stagingDirectory;
    private final List<OpenTables> openTables = new ArrayList<>();

    private record OpenTables(OutputTables tables, int lastSourceTick) {}

    private ReferenceRun(LineageExecution execution, ResultLayout layout, Path stagingDirectory) {
        this.execution = execution;
        this.layout = layout;
        this.stagingDirectory = stagingDirectory;
        graph = execution.getGraph();
    }

    /**
     * Writes all results of {@code scenario}, and returns the summary of the last tick.
     *
     * @param exportTicks the ticks T for which to write {@code state-T.csv}
     * @param tickListener called after each tick
     */
    public static TickSummary writeResults(
            Scenario scenario,
            Graph graph,
            Set<Integer> exportTicks,
            RunDetails details,
            Path outputDirectory,
            Consumer<TickSummary> tickListener)
            throws IOException {
        int lastTick = scenario.getFinalTick();
        var ticksByStateFileName = new HashMap<String, Integer>();
        for (int tick : exportTicks) {
            if (tick < 0 || tick > lastTick) {
                throw new InvalidInputException("--export-tick must be in 0.." + lastTick + ", found " + tick);
            }
            ticksByStateFileName.put(StateFile.formatFileName(tick), tick);
        }
        var allTables = new ResultLayout.Tables(ResultSelection.selectAll(scenario.getOutputFormats()), lastTick);
        var layout = new ResultLayout(0, lastTick, List.of(allTables), ticksByStateFileName);
        try (var execution = new LineageExecution(new Provenance(graph.getManifest(), scenario), graph)) {
            return writeResults(execution, layout, details, outputDirectory, tickListener);
        }
    }

    /** Writes the files of {@code layout} from an unstarted {@code execution}, and returns its last tick's summary. */
    public static TickSummary writeResults(
            LineageExecution execution,
            ResultLayout layout,
            RunDetails details,
            Path outputDirectory,
            Consumer<TickSummary> tickListener)
            throws IOException {
        List<ModelDefinition> models = execution.listModels();
        var fileNames = new HashSet<>(layout.ticksByStateFileName().keySet());
        layout.tables().forEach(tables -> fileNames.addAll(OutputTables.listFileNames(models, tables.selection())));
        int lastTick = layout.findLastRequiredTick();
        try (var results = ResultDirectory.open(outputDirectory, execution.getProvenance(), details, fileNames);
                var ticks = new TicksWriter(outputDirectory, models.getLast(), layout.firstTick());
                var run = new ReferenceRun(execution, layout, results.getStagingDirectory())) {
            run.openTables();
            TickSummary summary;
            do {
                summary = execution.executeTick();
                run.writeTick(summary, ticks);
                tickListener.accept(summary);
            } while (summary.tick() < lastTick);
            execution.getGraph().checkUnchanged();
            results.commitResults(ticks, run.commitTables());
            return summary;
        }
    }

    private void openTables() throws IOException {
        for (ResultLayout.Tables selected : layout.tables()) {
            var tables = new OutputTables(
                    stagingDirectory,
                    execution.getModelsByFirstTick(),
                    selected.selection(),
                    graph.getIdDictionary(),
                    graph.getManifest().vertexCount());
            openTables.add(new OpenTables(tables, selected.lastSourceTick()));
        }
    }

    private void writeTick(TickSummary summary, TicksWriter ticks) throws IOException {
        int tick = summary.tick();
        ModelDefinition model = execution.getCurrentModel();
        if (tick >= layout.firstTick() && tick <= layout.finalTick()) {
            ticks.writeTick(tick, summary.digest(), model, summary.counters());
            ticks.flush();
        }
        for (OpenTables open : openTables) {
            if (tick <= open.lastSourceTick) {
                open.tables.appendTick(tick, execution.getEngine()::writeOutput);
            }
        }
        for (var stateFile : layout.ticksByStateFileName().entrySet()) {
            if (stateFile.getValue() == tick) {
                StateFile.writeViews(
                        stagingDirectory.resolve(stateFile.getKey()),
                        model.fields(),
                        execution.getEngine().listStateViews(),
                        graph.getIdDictionary());
            }
        }
    }

    private Map<String, WrittenFile> commitTables() throws IOException {
        var files = new HashMap<String, WrittenFile>();
        for (OpenTables open : openTables) {
            files.putAll(open.tables.commitFiles(open.lastSourceTick));
        }
        return files;
    }

    @Override
    public void close() throws IOException {
        IOConsumer.forAll(open -> open.tables.close(), openTables);
    }
}
