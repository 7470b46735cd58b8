package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static io.tickgraph.testing.ExpectedFailure.expectFailure;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.ResultSchema;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.scenario.StoredSchema;
import io.tickgraph.graph.GraphManifest;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** One worker spills 6.3 MB of rows per tick to a disk that holds those of one tick, but not of two. */
class SpilledRowsTest {
    private static final int SEVEN_SHARD_EPIDEMIC_VARIANT = 13;
    private static final int FIRST_ROW_TICK = 5;

    /** The hang depends on when the checkpoints are written, and shows in about half of the seeds. */
    private static final int SEED_COUNT = 16;

    /** Below the minimum limit of a shard's unsealed rows, which would make the next tick wait for the seal. */
    private static final int SHARD_OUTPUT_BYTES = 900_000;

    @Test
    void sealsRowsOfOneTick() throws IOException {
        assertSealsRows(1, 1);
    }

    /** Expected to fail: see journal/bug-spilled-rows-block-their-own-seal.md. */
    @Test
    void sealsRowsOfConsecutiveTicks() {
        expectFailure(AssertionError.class, "a working disk with space", () -> assertSealsRows(6, SEED_COUNT));
    }

    private static void assertSealsRows(int rowTickCount, int seedCount) throws IOException {
        for (int seed = 1; seed <= seedCount; seed++) {
            try (var script = new ScriptedRun(seed, SEVEN_SHARD_EPIDEMIC_VARIANT, 1)) {
                Workload workload = script.cluster.workload;
                byte[] output = createOutput(StoredSchema.decodeSchema(
                        workload.spec.resultSchema(), GraphManifest.parseJson(workload.graph.manifestJson())));
                for (int index = 0; index < rowTickCount; index++) {
                    script.cluster.engine.outputsByTick.put(FIRST_ROW_TICK + index, output);
                }
                Host worker = script.cluster.workers.getFirst();
                worker.heapBytes = 1 << 20;
                worker.disk.capacityBytes = 10 << 20;
                worker.kill();
                worker.start();

                boolean isSealed = script.world.queue.runUntil(
                        () -> script.getRun(1).archive().sealedTick() >= FIRST_ROW_TICK + rowTickCount,
                        100 * SECOND_NANOS);

                assertTrue(
                        isSealed,
                        "seed=" + seed + ": " + script.getRun(1).lifecycle().getReason());
            }
        }
    }

    /** Returns an output whose first table has rows of zeros, which a seal compresses to almost nothing. */
    private static byte[] createOutput(ResultSchema schema) {
        int rowBytes = 1 + schema.rowTables().getFirst().columns().size();
        int rowCount = SHARD_OUTPUT_BYTES / rowBytes;
        int otherTableCount = schema.rowTables().size() + schema.counterTables().size() - 1;
        var writer = new ByteWriter();
        writer.writeVarint(/* formatVersion */ 2);
        writer.writeVarint(rowCount);
        writer.writeBytes(new byte[rowCount * rowBytes + otherTableCount]);
        return writer.copyBytes();
    }
}
