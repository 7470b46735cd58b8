package io.tickgraph.engine.member;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.scenario.ModelLoader;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphManifest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import org.apache.commons.io.function.IOConsumer;

/**
 * The ticks of one run, to be executed in this process.
 *
 * @param initialModel executes the ticks up to {@code forkTick}, which is -1 unless the run is a fork
 */
public record LocalExecution(
        Host host, ModelDefinition initialModel, ModelDefinition model, int forkTick, int finalTick) {
    @FunctionalInterface
    public interface ProgramFactory {
        ShardProgram createProgram(ModelDefinition model, GraphManifest graph);
    }

    /** What the executions of one process share. */
    public record Host(ProgramFactory programs, Graph graph, int threadsPerRun) {
        /** Configures new models. {@code lineage} holds a fork's parent, if any, and then the run itself. */
        public LocalExecution loadExecution(List<Scenario> lineage, int forkTick) {
            List<ModelDefinition> models = lineage.stream()
                    .map(scenario -> ModelLoader.loadModel(scenario, graph.getManifest(), scenario.getModelJar()))
                    .toList();
            return new LocalExecution(
                    this,
                    models.getFirst(),
                    models.getLast(),
                    forkTick,
                    lineage.getLast().getFinalTick());
        }
    }

    ModelDefinition getModelAt(int tick) {
        return tick <= forkTick ? initialModel : model;
    }

    public void executeTicks(LocalRun.ShardOrder order, IOConsumer<TickTotals> listener) throws IOException {
        try (var run =
                new LocalRun(createProgram(initialModel), host.graph().listShardFiles(), host.threadsPerRun(), order)) {
            for (int tick = 0; tick <= finalTick; tick++) {
                if (Thread.interrupted()) {
                    throw new InterruptedIOException("Interrupted before tick " + tick);
                }
                listener.accept(run.executeNextTick());
                if (tick == forkTick) {
                    run.continueAsFork(createProgram(model));
                }
            }
            run.verifyState();
        }
    }

    /** Executes the ticks, and returns only their {@link ResultHashes}. */
    public long[] replayTicks(LocalRun.ShardOrder order) throws IOException {
        var hashes = new ResultHashes(this);
        executeTicks(order, hashes::addTick);
        return hashes.toArray();
    }

    private ShardProgram createProgram(ModelDefinition definition) {
        return host.programs().createProgram(definition, host.graph().getManifest());
    }
}
