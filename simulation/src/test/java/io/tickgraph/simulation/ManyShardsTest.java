package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Runs with hundreds of shards, each of which has an edge to few of the others. {@code -DmaxShardCount=N} raises their number. */
class ManyShardsTest {
    private static final int SEED_COUNT = Integer.getInteger("manyShardsSeedCount", 4);

    /** One byte for each other shard would exceed this. */
    private static final int MAX_BYTES_PER_SHARD_TICK = 400;

    @Test
    void keepsPromisesUnderRandomFaults() {
        SeedSweep sweep = SeedSweep.runSeeds(
                0,
                SEED_COUNT,
                seed -> seed % 2 == 0
                        ? Simulation.runSeedWithStandbys(seed, Workload.MANY_SHARDS_VARIANT)
                        : Simulation.runSeed(seed, _ -> Workload.MANY_SHARDS_VARIANT));

        assertEquals(Map.of(), sweep.failures());
    }

    @Test
    void survivesPauseWithMessagesOfLinearSize() {
        Workload workload = Workload.getDefaultModeVariant(Workload.MAX_SHARDS_VARIANT);
        try (var script = new ScriptedRun(1, workload, 4, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.runUntilTick(0);
            Host paused = script.cluster.workers.getFirst();
            Objects.requireNonNull(paused.process).setPaused(true);
            script.world.queue.schedule(
                    5 * SECOND_NANOS,
                    () -> Objects.requireNonNull(paused.process).setPaused(false));
            script.finishRuns();

            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().phase());
            List<RunEvent> takeovers = script.listEvents(1, RunEvent.Type.TAKEOVER);
            assertFalse(takeovers.isEmpty());
            takeovers.forEach(event -> assertEquals("from " + paused.name, event.detail()));
            long shardTickCount = (workload.spec.finalTick() + 1L) * workload.spec.getShardCount();
            for (Class<?> type : List.of(
                    Order.Release.class,
                    Report.TickReport.class,
                    PeerMessage.Batches.class,
                    PeerMessage.Records.class)) {
                long sizeBytes = Objects.requireNonNull(script.cluster.network.sentBytesByType.get(type));
                assertTrue(
                        sizeBytes < MAX_BYTES_PER_SHARD_TICK * shardTickCount,
                        type.getSimpleName() + " has " + sizeBytes / shardTickCount + " bytes per shard and tick");
            }
        }
    }
}
