package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.ResultSchema;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.scenario.StoredSchema;
import io.tickgraph.storage.RunFiles;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers spill output rows to disks that hold those of one tick, but not of two. */
class SpilledRowsTest {
    private static final int SEVEN_SHARD_EPIDEMIC_VARIANT = 13;
    private static final int FIRST_ROW_TICK = 5;

    /** The hang depends on when the checkpoints are written, and shows in about half of the seeds. */
    private static final int SEED_COUNT = 16;

    /** Below the minimum limit of a shard's unsealed rows, which would make the next tick wait for the seal. */
    private static final int SHARD_OUTPUT_BYTES = 900_000;

    private static final int DISK_BYTES = 10 << 20;

    @Test
    void sealsRowsOfOneTick() throws IOException {
        assertSealsRows(1, 1);
    }

    @Test
    void sealsRowsOfConsecutiveTicks() throws IOException {
        assertSealsRows(6, SEED_COUNT);
    }

    /** The executors of the new epoch are ahead of its barrier, so no checkpoint can give the log more headroom. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void releasesExecutedTicksAgainAfterAFailover(int seed) throws IOException {
        Workload workload = Workload.getVariant(SEVEN_SHARD_EPIDEMIC_VARIANT);
        try (ScriptedRun script = startRun(seed, workload, 1, DISK_BYTES, 2 * SHARD_OUTPUT_BYTES, 1)) {
            Host worker = script.cluster.workers.getFirst();
            script.runUntil("the spill", () -> worker.disk.getFreeBytes() < DISK_BYTES / 2);
            script.pauseRun();
            script.runFor(3 * SECOND_NANOS);
            script.cluster.coordinators.forEach(Host::kill);
            script.cluster.coordinators.forEach(Host::start);
            script.runFor(10 * SECOND_NANOS);
            script.resumeRun();

            assertSealsTick(script, FIRST_ROW_TICK + 1, seed);
        }
    }

    @Test
    void recomputesRowsOfDamagedSpillFiles() throws IOException {
        Workload workload = Workload.getVariant(SEVEN_SHARD_EPIDEMIC_VARIANT);
        try (ScriptedRun script = startRun(1, workload, 1, DISK_BYTES, 2 * SHARD_OUTPUT_BYTES, 1)) {
            Host worker = script.cluster.workers.getFirst();
            script.runUntil("the spill", () -> worker.disk.getFreeBytes() < DISK_BYTES / 2);
            List<Inode> spillFiles = worker.disk.getFiles(RunFiles.getDirectory(1)).values().stream()
                    .filter(inode -> inode.sizeBytes > SHARD_OUTPUT_BYTES)
                    .toList();
            assertFalse(spillFiles.isEmpty());
            spillFiles.forEach(inode -> inode.content[inode.sizeBytes / 2] ^= 1);
            worker.disk.hasDamagedSpillFile = true;

            assertSealsTick(script, FIRST_ROW_TICK + 1, 1);
        }
    }

    /** Each disk holds the rows of three primaries, but not those of two standbys beside them. */
    @ParameterizedTest
    @CsvSource({"1, 12", "2, 12", "3, 12", "4, 12", "5, 12", "1, 14", "1, 17", "2, 17"})
    void standbysLeaveTheDiskToPrimaries(int seed, int diskMebibytes) throws IOException {
        Workload workload = Workload.getDefaultModeVariant(SEVEN_SHARD_EPIDEMIC_VARIANT);
        try (ScriptedRun script = startRun(seed, workload, 3, diskMebibytes << 20, 4 * SHARD_OUTPUT_BYTES, 3)) {
            assertSealsTick(script, FIRST_ROW_TICK + 3, seed);
        }
    }

    private static void assertSealsRows(int rowTickCount, int seedCount) throws IOException {
        Workload workload = Workload.getVariant(SEVEN_SHARD_EPIDEMIC_VARIANT);
        for (int seed = 1; seed <= seedCount; seed++) {
            try (ScriptedRun script = startRun(seed, workload, 1, DISK_BYTES, SHARD_OUTPUT_BYTES, rowTickCount)) {
                assertSealsTick(script, FIRST_ROW_TICK + rowTickCount, seed);
            }
        }
    }

    private static ScriptedRun startRun(
            int seed, Workload workload, int machineCount, int diskBytes, int shardOutputBytes, int rowTickCount)
            throws IOException {
        byte[] output = createOutput(
                StoredSchema.decodeSchema(
                        workload.spec.resultSchema(), GraphManifest.parseJson(workload.graph.manifestJson())),
                shardOutputBytes);
        var script = new ScriptedRun(seed, workload, machineCount, SimulatedCluster.AMPLE_MEMORY_BYTES);
        for (int index = 0; index < rowTickCount; index++) {
            script.cluster.engine.outputsByTick.put(FIRST_ROW_TICK + index, output);
        }
        for (Host worker : script.cluster.workers) {
            worker.heapBytes = 1 << 20;
            worker.disk.capacityBytes = diskBytes;
            worker.kill();
            worker.start();
        }
        return script;
    }

    private static void assertSealsTick(ScriptedRun script, int tick, int seed) {
        boolean isSealed = script.world.queue.runUntil(
                () -> script.getRun(1).artifacts().sealedTick() >= tick, 100 * SECOND_NANOS);
        assertTrue(
                isSealed, "seed=" + seed + ": " + script.getRun(1).lifecycle().getReason());
    }

    /** Returns an output whose first table has rows of zeros, which a seal compresses to almost nothing. */
    private static byte[] createOutput(ResultSchema schema, int sizeBytes) {
        int rowBytes = 1 + schema.rowTables().getFirst().columns().size();
        int rowCount = sizeBytes / rowBytes;
        int otherTableCount = schema.rowTables().size() + schema.counterTables().size() - 1;
        var writer = new ByteWriter();
        writer.writeVarint(/* formatVersion */ 2);
        writer.writeVarint(rowCount);
        writer.writeBytes(new byte[rowCount * rowBytes + otherTableCount]);
        return writer.copyBytes();
    }
}
