package io.tickgraph.engine.reference;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.results.OutputTables;
import io.tickgraph.engine.results.Provenance;
import io.tickgraph.engine.results.ResultDirectory;
import io.tickgraph.engine.results.ResultSelection;
import io.tickgraph.engine.results.StateFile;
import io.tickgraph.engine.results.TicksWriter;
import io.tickgraph.engine.scenario.ModelLoader;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.graph.Graph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Runs a scenario on the reference engine and writes its result files. */
public final class ReferenceRun {
    private ReferenceRun() {}

    /**
     * Returns the summary of the last tick.
     *
     * @param exportTicks the ticks T for which to write {@code state-T.csv}
     * @param tickListener called after each tick
     */
    public static TickSummary writeResults(
            Scenario scenario,
            Graph graph,
            Set<Integer> exportTicks,
            Path outputDirectory,
            Consumer<TickSummary> tickListener)
            throws IOException {
        int lastTick = scenario.getFinalTick();
        for (int tick : exportTicks) {
            if (tick < 0 || tick > lastTick) {
                throw new InvalidInputException("--export-tick must be in 0.." + lastTick + ", found " + tick);
            }
        }
        ModelDefinition model = ModelLoader.loadModel(scenario, graph.getManifest(), scenario.getModelJar());

        var selection = ResultSelection.selectAll(scenario.getOutputFormats());
        var fileNames = new HashSet<>(OutputTables.listFileNames(List.of(model), selection));
        exportTicks.forEach(tick -> fileNames.add(getStateFileName(tick)));
        try (var engine = new ReferenceEngine(graph, model);
                var results = ResultDirectory.open(
                        outputDirectory, new Provenance(graph.getManifest(), scenario), fileNames);
                var ticks = new TicksWriter(outputDirectory, model);
                var tables = new OutputTables(
                        results.getStagingDirectory(),
                        List.of(model),
                        selection,
                        graph.getIdDictionary(),
                        graph.getManifest().vertexCount())) {
            TickSummary summary;
            do {
                summary = engine.executeTick();
                ticks.writeTick(summary.tick(), summary.digest(), summary.counters());
                ticks.flush();
                tables.appendTick(summary.tick(), engine::writeOutput);
                if (exportTicks.contains(summary.tick())) {
                    Path file = results.getStagingDirectory().resolve(getStateFileName(summary.tick()));
                    StateFile.writeViews(file, model.fields(), engine.listStateViews(), graph.getIdDictionary());
                }
                tickListener.accept(summary);
            } while (summary.tick() < lastTick);
            graph.checkUnchanged();
            results.commitResults(ticks, tables.commitFiles(lastTick));
            return summary;
        } catch (ModelFailureException failure) {
            throw failure.translateIds(graph.getIdDictionary());
        }
    }

    private static String getStateFileName(int tick) {
        return "state-" + tick + ".csv";
    }
}
