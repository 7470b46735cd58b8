package io.tickgraph.engine.models;

import static io.tickgraph.engine.testing.ExecutorInterceptor.interceptProgram;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.Graph;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/** Checks that correct executors of a built-in model agree on each {@link TickResult#auxiliaryHash}. */
final class AuxiliaryHashes {
    private AuxiliaryHashes() {}

    /** Compares a run on one thread with one on two threads that restores every shard after every tick, and so loses all deferrals. */
    static void assertIndependentOfRestores(
            Graph graph, Path graphDirectory, List<ModelDefinition> models, String description) throws IOException {
        assertEquals(
                collectHashes(graph, graphDirectory, models, false),
                collectHashes(graph, graphDirectory, models, true),
                description);
    }

    /** Returns the hashes by tick and shard. {@code models} has the model of each tick. */
    private static Map<List<Integer>, Long> collectHashes(
            Graph graph, Path graphDirectory, List<ModelDefinition> models, boolean restoresShards) throws IOException {
        var hashes = new ConcurrentHashMap<List<Integer>, Long>();
        IntFunction<ShardProgram> createProgram = tick ->
                interceptProgram(new ShardedEngine().createProgram(models.get(tick), graph.getManifest()), call -> {
                    TickResult result = call.executeTick();
                    hashes.put(List.of(call.tick(), call.shard()), result.auxiliaryHash());
                    return result;
                });
        ShardProgram program = createProgram.apply(0);
        try (Arena arena = Arena.ofShared();
                var run = new LocalRun(
                        program,
                        LocalRun.mapShardFiles(graphDirectory, graph.getManifest(), arena),
                        restoresShards ? 2 : 1)) {
            for (int tick = 0; tick < models.size(); tick++) {
                if (OutputRecorder.startsFork(models, tick)) {
                    program = createProgram.apply(tick);
                    run.continueAsFork(program);
                }
                run.executeNextTick();
                for (int shard = 0;
                        restoresShards && shard < graph.getManifest().shardCount();
                        shard++) {
                    run.reloadShard(shard, program);
                }
            }
        }
        return hashes;
    }
}
