package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each expected value is the sum, modulo 2^64, of the digests that release 0.1.0 computed. Never regenerate them. */
class ReleaseDigestsTest extends ModelTestBase {
    @ParameterizedTest
    @CsvSource(textBlock = """
            endemic,        false, 150,  bc6d8884c8d3b4ca
            endemic,        true,  150,  2982739e6c57eb4b
            wavefront,      false, 1100, 221e4169fe1c4b6b
            wavefront,      true,  1100, 08fbdee41ac440a0
            realistic,      false, 150,  1f9f9a36cf94c722
            realistic,      true,  150,  f172f8f956f038ff
            cross-engine,   false, 100,  97e23271b866621f
            cross-engine,   true,  100,  6ad0efc984e4f800
            school-closure, false, 200,  9d7bddd736632838
            school-closure, true,  200,  2d372054c6401149
            dense,          false, 20,   303098b6f606b7bd
            hub,            false, 60,   d3fdd3677909536f
            heavy,          false, 20,   fc0ad516984c6846
            """)
    void reproducesReleaseOnBothEngines(String name, boolean weighted, int tickCount, String expectedSum)
            throws IOException {
        Graph graph = generateRegionalGraph(10_000, weighted);
        Scenario scenario = selectPerTickMethod(
                Scenario.readFile(ExamplesTest.EXAMPLES.resolve(name + ".toml"), List.of("ticks=" + tickCount)));
        if (name.equals("wavefront")) {
            // The release's example had 'from' in place of 'among', which only a stored run may have.
            scenario = Scenario.parseJson(scenario.formatInputs().replace("\"among\"", "\"from\""));
        }
        List<Long> digests = ModelRun.runScenario(graph, scenario).listDigests();
        assertEquals(expectedSum, formatSum(digests));

        ShardProgram program = new ShardedEngine()
                .loadProgram(scenario.toJson(), graph.getManifest().toJson(), new byte[0]);
        try (Arena arena = Arena.ofShared();
                var run =
                        new LocalRun(program, LocalRun.mapShardFiles(getGraphPath(0), graph.getManifest(), arena), 2)) {
            for (int tick = 0; tick <= tickCount; tick++) {
                assertEquals(digests.get(tick), run.executeNextTick().digest(), "tick=" + tick);
            }
        }
    }

    /** Returns an epidemic with the method of the releases, and any other scenario unchanged. */
    static Scenario selectPerTickMethod(Scenario scenario) {
        return scenario.toJson().contains("transmission_method")
                ? scenario.withOverrides(List.of("model.transmission_method=per_tick"))
                : scenario;
    }

    static String formatSum(List<Long> digests) {
        return HexFormat.of()
                .toHexDigits(digests.stream().mapToLong(Long::longValue).sum());
    }
}
