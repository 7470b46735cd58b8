package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeavyRebuildTest {
    /** The replay is so slow that a checkpoint becomes due during it. Its capture would keep a second copy of the state. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3})
    void capturesHeavyShardOnlyAfterItsReplay(int seed) {
        try (var script = new ScriptedRun(seed, Workload.ALL_HEAVY_VARIANT, 3)) {
            script.runUntilTick(100);
            int committedTick = script.getRun(1).getCommittedTick();
            script.cluster.engine.capturedTicks.clear();
            for (Host worker : script.cluster.workers) {
                worker.kill();
                worker.computeSlowness = 10;
                worker.start();
            }

            script.runUntil("a capture", () -> !script.cluster.engine.capturedTicks.isEmpty());

            int capturedTick = script.cluster.engine.capturedTicks.nextSetBit(0);
            assertTrue(
                    capturedTick >= committedTick, "capturedTick=" + capturedTick + " committedTick=" + committedTick);
        }
    }
}
