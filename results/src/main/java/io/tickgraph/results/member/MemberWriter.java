package io.tickgraph.results.member;

import io.tickgraph.api.ResultSchema;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.graph.Graph;
import io.tickgraph.results.OutputTables;
import io.tickgraph.results.ResultDirectory;
import io.tickgraph.results.ResultSelection;
import io.tickgraph.results.RunDetails;
import io.tickgraph.results.TicksWriter;
import io.tickgraph.results.WrittenFile;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.apache.commons.io.function.IOConsumer;

/** The first execution of a sweep's member, which writes its result files. {@code tickListener} receives each tick. */
public record MemberWriter(LocalExecution execution, RunDetails details, IOConsumer<TickTotals> tickListener) {
    public MemberWriter(LocalExecution execution, RunDetails details) {
        this(execution, details, _ -> {});
    }

    /**
     * Executes the ticks, and replaces the results in {@code directory} unless {@code verifier} throws.
     *
     * @param verifier receives the {@link ResultHashes}, or an empty array unless {@code computesHashes}
     */
    public void writeResults(Path directory, boolean computesHashes, IOConsumer<long[]> verifier) throws IOException {
        Graph graph = execution.getHost().graph();
        var hashes = new ResultHashes(execution);
        try (var results = ResultDirectory.open(directory, execution.getProvenance(), details, Set.of());
                var ticks = new TicksWriter(directory, execution.getSchemaAt(Integer.MAX_VALUE))) {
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
        Graph graph = execution.getHost().graph();
        Scenario scenario = execution.getProvenance().scenario();
        try (var tables = new OutputTables(
                stagingDirectory,
                execution.getSchemas(),
                ResultSelection.selectAll(scenario.getOutputFormats()),
                graph.getIdDictionary(),
                graph.getManifest().vertexCount())) {
            execution.executeTicks(LocalRun.ShardOrder.ASCENDING, totals -> {
                ResultSchema schema = execution.getSchemaAt(totals.tick());
                ticks.writeTick(totals.tick(), totals.digest(), schema, totals.counters());
                tables.appendEncodedTick(totals.tick(), schema, totals.outputs());
                tickListener.accept(totals);
                if (computesHashes) {
                    hashes.addTick(totals);
                }
            });
            return tables.commitFiles(scenario.getFinalTick());
        }
    }
}
