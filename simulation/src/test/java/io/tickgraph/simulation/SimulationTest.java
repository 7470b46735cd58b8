package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int SEED_COUNT = Integer.getInteger(
            "seedCount", Math.clamp(100L * Runtime.getRuntime().availableProcessors(), 400, 3200));

    @Test
    void keepsThePromisesUnderRandomFaults() {
        SeedSweep sweep = SeedSweep.runSeeds(0, SEED_COUNT);

        assertEquals(Map.of(), sweep.failures(), "Reproduce a seed with: simulation/run SEED 1 -Dtrace=true");
        for (String path : List.of(
                "event: TAKEOVER",
                "event: MIGRATION",
                "event: CORRUPTION",
                "event: REPLAY by a standby",
                "event: REPLAY from a checkpoint",
                "observed: task waits for a blocked thread",
                "observed: automatic snapshot",
                "recovery: stored history compared",
                "recovery: new run epoch",
                "recovery: stale coordinator fenced",
                "recovery: pause for MEMORY",
                "recovery: pause for DISK",
                "recovery: recomputation for RECOVERY",
                "recovery: recomputation for SNAPSHOT",
                "fault: power loss inside a task")) {
            assertTrue(sweep.seedCounts().containsKey(path), "No seed reached the path '" + path + "'");
        }
    }

    @Test
    void reproducesTheTraceOfASeed() {
        for (long seed = 0; seed < 20; seed++) {
            assertEquals(Simulation.runSeed(seed), Simulation.runSeed(seed), "seed=" + seed);
        }
        assertNotEquals(Simulation.runSeed(0).traceHash(), Simulation.runSeed(1).traceHash());
    }
}
