package io.tickgraph.engine.models;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.jit.VectorSupport;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.engine.testing.ExecutorInterceptor;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.List;

/**
 * A run of {@link ReleaseScenariosTest}.
 *
 * @param lineage scenarios in TOML, each a fork of the previous one at that one's last tick
 * @param storedLineage the same scenarios in JSON, as release 0.2.0 stored them
 */
record PinnedScenario(int id, PinnedGraph graph, List<String> lineage, List<String> storedLineage) {
    private static final int RESTORE_INTERVAL_TICKS = 7;

    List<Scenario> parseAsNewRuns() {
        return OutputRecorder.resolveLineage(lineage.stream()
                .map(Scenario::parseToml)
                .map(ReleaseDigestsTest::selectPerTickMethod)
                .toList());
    }

    List<Scenario> parseAsStoredRuns() {
        return storedLineage.stream().map(Scenario::parseJson).toList();
    }

    /** Executes {@code scenarios} on the sharded engine. {@code graphDirectory} must contain {@link #graph}. */
    RunHashes computeHashes(List<Scenario> scenarios, Path graphDirectory) throws IOException {
        return computeHashes(scenarios, graphDirectory, StoredSnapshot.NONE);
    }

    /** The same, but continues from {@code snapshot} after its tick. */
    RunHashes computeHashes(List<Scenario> scenarios, Path graphDirectory, StoredSnapshot snapshot) throws IOException {
        var hashes = new RunHashes();
        try (Graph opened = Graph.open(graphDirectory);
                Arena arena = Arena.ofShared()) {
            List<ModelDefinition> models = OutputRecorder.loadModels(opened, scenarios);
            ShardProgram program = createProgram(opened, models.getFirst(), snapshot);
            try (var run =
                    new LocalRun(program, LocalRun.mapShardFiles(graphDirectory, opened.getManifest(), arena), 2)) {
                for (int tick = 0; tick < models.size(); tick++) {
                    if (OutputRecorder.startsFork(models, tick)) {
                        program = createProgram(opened, models.get(tick), snapshot);
                        run.continueAsFork(program);
                    }
                    hashes.addTotals(models.get(tick), run.executeNextTick());
                    for (int shard = 0; tick == snapshot.tick() && shard < graph.shardCount(); shard++) {
                        run.reloadShard(shard, snapshot.replaceCaptures(program));
                    }
                    if ((id + tick) % RESTORE_INTERVAL_TICKS == 0) {
                        run.reloadShard(tick % graph.shardCount(), program);
                    }
                }
            }
        }
        return hashes;
    }

    /** Even ids use the loops for wide vectors, whatever the processor has. */
    private ShardProgram createProgram(Graph opened, ModelDefinition model, StoredSnapshot snapshot) {
        ShardProgram program = VectorSupport.callWithWideVectors(
                id % 2 == 0, () -> new ShardedEngine().createProgram(model, opened.getManifest()));
        return ExecutorInterceptor.interceptProgram(program, snapshot);
    }
}
