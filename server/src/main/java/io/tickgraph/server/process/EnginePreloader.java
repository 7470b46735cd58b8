package io.tickgraph.server.process;

import io.tickgraph.engine.Engine;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.ShardStatistics;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.protocol.run.placement.PlannerWarmUp;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.api.RunSpecs;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the classes of the engine and the epidemic model before a process's first large run, and has their loops leave the
 * interpreter, by executing a small run in memory. That saves over a second; see journal/first-commit.md.
 */
final class EnginePreloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(EnginePreloader.class);
    private static final GeneratorSpec GRAPH = GeneratorSpec.of(Profile.UNIFORM, 16_384, 2, 0);
    private static final int TICK_COUNT = 20;
    private static final String SCENARIO_JSON = """
            {"seed": 0, "ticks": 20, "model": {"name": "epidemic", "states": ["S", "I"],
             "transmissions": [{"from": "S", "to": "I", "contact": "I", "probability": 0.02}],
             "transitions": [{"from": "I", "to": "S", "dwell": {"distribution": "geometric", "mean": 2}}],
             "seeds": [{"tick": 0, "state": "I", "fraction": 0.05}]}}
            """;

    private final Engine engine;
    private final boolean executesTicks;
    private boolean isStarted;

    /** A coordinator only configures models and plans placements, and passes false for {@code executesTicks}. */
    EnginePreloader(Engine engine, boolean executesTicks) {
        this.engine = engine;
        this.executesTicks = executesTicks;
    }

    /** Starts a thread at the first call. */
    void startOnce() {
        if (!isStarted) {
            isStarted = true;
            Thread.ofPlatform().daemon().name("preload").start(() -> {
                try {
                    loadClasses();
                    if (executesTicks) {
                        ShardedEngine.startWarmUp();
                    }
                } catch (IOException | RuntimeException | OutOfMemoryError failure) {
                    LOGGER.warn("Cannot preload the engine, so the first run will start more slowly", failure);
                }
            });
        }
    }

    void loadClasses() throws IOException {
        try (Arena arena = Arena.ofShared()) {
            var generator = new GraphGenerator(GRAPH);
            var statistics = new ArrayList<ShardStatistics>();
            var files = new ArrayList<MemorySegment>();
            for (int shard = 0; shard < GRAPH.shardCount(); shard++) {
                var output = new ByteArrayOutputStream();
                statistics.add(generator.writeShard(shard, output));
                files.add(arena.allocateFrom(ValueLayout.JAVA_BYTE, output.toByteArray()));
            }
            GraphManifest manifest = generator.assembleManifest(statistics);
            for (String method : List.of("event", "per_tick")) {
                Scenario scenario = Scenario.parseJson(SCENARIO_JSON)
                        .asNewRun()
                        .withOverrides(List.of("model.transmission_method=" + method));
                if (executesTicks) {
                    executeTicks(engine.loadProgram(scenario.toJson(), manifest.toJson(), new byte[0]), files);
                } else {
                    var _ = RunSpecs.createSpec(engine, RunSpecs.createGraphRecord(manifest), scenario, new byte[0]);
                }
            }
        }
        if (!executesTicks) {
            var _ = PlannerWarmUp.planSyntheticRuns();
        }
        // The program of a large graph adds its compiler directives through this server.
        var _ = ManagementFactory.getPlatformMBeanServer();
    }

    private static void executeTicks(ShardProgram program, List<MemorySegment> shardFiles) {
        try (var run = new LocalRun(program, shardFiles, 1)) {
            for (int tick = 0; tick < TICK_COUNT; tick++) {
                run.executeNextTick();
            }
            run.reloadShard(0, program);
        }
    }
}
