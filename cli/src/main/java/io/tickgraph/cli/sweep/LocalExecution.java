package io.tickgraph.cli.sweep;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.Graph;
import java.io.IOException;
import java.io.InterruptedIOException;
import org.apache.commons.io.function.IOConsumer;

/**
 * The ticks of one run, to be executed in this process.
 *
 * @param initialModel executes the ticks up to {@code forkTick}, which is -1 unless the run is a fork
 */
record LocalExecution(ModelDefinition initialModel, ModelDefinition model, int forkTick, int finalTick) {
    ModelDefinition getModelAt(int tick) {
        return tick <= forkTick ? initialModel : model;
    }

    void executeTicks(Graph graph, int threadCount, LocalRun.ShardOrder order, IOConsumer<TickTotals> listener)
            throws IOException {
        var engine = new ShardedEngine();
        try (var run = new LocalRun(
                engine.createProgram(initialModel, graph.getManifest()), graph.listShardFiles(), threadCount, order)) {
            for (int tick = 0; tick <= finalTick; tick++) {
                if (Thread.interrupted()) {
                    throw new InterruptedIOException("Interrupted before tick " + tick);
                }
                listener.accept(run.executeNextTick());
                if (tick == forkTick) {
                    run.continueAsFork(engine.createProgram(model, graph.getManifest()));
                }
            }
            run.verifyState();
        }
    }

    /** Executes the ticks with the shards in descending order, and returns the {@link ResultHashes}. */
    long[] replayTicks(Graph graph, int threadCount) throws IOException {
        var hashes = new ResultHashes(this);
        executeTicks(graph, threadCount, LocalRun.ShardOrder.DESCENDING, hashes::addTick);
        return hashes.toArray();
    }
}
