package io.tickgraph.engine.member;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.results.OutputTables;
import io.tickgraph.engine.results.Provenance;
import io.tickgraph.engine.results.ResultDirectory;
import io.tickgraph.engine.results.ResultSelection;
import io.tickgraph.engine.results.RunDetails;
import io.tickgraph.engine.results.TicksWriter;
import io.tickgraph.engine.results.WrittenFile;
import io.tickgraph.graph.Graph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.commons.io.function.IOConsumer;

/** The first execution of a sweep's member, which writes its result files. */
public record MemberWriter(LocalExecution execution, Provenance provenance, RunDetails details) {
    /**
     * Executes the ticks, and replaces the results in {@code directory} unless {@code verifier} throws.
     *
     * @param verifier receives the {@link ResultHashes}, or an empty array unless {@code computesHashes}
     */
    public void writeResults(Path directory, boolean computesHashes, IOConsumer<long[]> verifier) throws IOException {
        Graph graph = execution.host().graph();
        var hashes = new ResultHashes(execution);
        try (var results = ResultDirectory.open(directory, provenance, details, Set.of());
                var ticks = new TicksWriter(directory, execution.model())) {
            Map<String, WrittenFile> tableFiles =
                    stageResults(results.getStagingDirectory(), ticks, hashes, computesHashes);
            verifier.accept(hashes.toArray());
            graph.checkUnchanged();
            results.commitResults(ticks, tableFiles);
        } catch (ModelException exception) {
            throw new IOException(
                    graph.getIdDictionary().translateMessage(String.valueOf(exception.getMessage())), exception);
        }
    }

    /** Completes the tables, so that their buffers take no memory from the second execution. */
    private Map<String, WrittenFile> stageResults(
            Path stagingDirectory, TicksWriter ticks, ResultHashes hashes, boolean computesHashes) throws IOException {
        Graph graph = execution.host().graph();
        var modelsByFirstTick = new TreeMap<>(Map.of(0, execution.initialModel()));
        modelsByFirstTick.put(execution.forkTick() + 1, execution.model());
        try (var tables = new OutputTables(
                stagingDirectory,
                modelsByFirstTick,
                ResultSelection.selectAll(provenance.scenario().getOutputFormats()),
                graph.getIdDictionary(),
                graph.getManifest().vertexCount())) {
            execution.executeTicks(LocalRun.ShardOrder.ASCENDING, totals -> {
                ModelDefinition tickModel = execution.getModelAt(totals.tick());
                ticks.writeTick(totals.tick(), totals.digest(), tickModel, totals.counters());
                tables.appendEncodedTick(totals.tick(), tickModel, totals.outputs());
                if (computesHashes) {
                    hashes.addTick(totals);
                }
            });
            return tables.commitFiles(execution.finalTick());
        }
    }
}
