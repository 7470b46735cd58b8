package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.BitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The second execution of a run that replays all ticks relies on no promise of its model. */
class CrossCheckSimulationTest {
    /** {@code signal-audit} in 6 shards, none of which sleeps. */
    private static final int AUDIT_VARIANT = 12;

    private static final int LAST_TICK = 40;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void crossChecksEachTickBeforeItsCommit(int machineCount) {
        try (var script = new ScriptedRun(
                1, Workload.getVariant(AUDIT_VARIANT, true), machineCount, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.runUntil("tick " + LAST_TICK, () -> {
                int committedTick = script.getRun(1).getCommittedTick();
                assertTrue(committedTick < script.cluster.engine.crossCheckedTicks.nextClearBit(0));
                return committedTick >= LAST_TICK;
            });
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void crossChecksNoTickOfSampledRun(int machineCount) {
        try (var script = new ScriptedRun(1, AUDIT_VARIANT, machineCount)) {
            script.runUntilTick(LAST_TICK);
            script.cluster.workers.forEach(Host::kill);
            script.cluster.workers.forEach(Host::start);
            script.runUntilTick(2 * LAST_TICK);
            assertEquals(new BitSet(), script.cluster.engine.crossCheckedTicks);
        }
    }
}
