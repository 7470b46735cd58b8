package io.tickgraph.benchmarks;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.DeltaFile;
import io.tickgraph.storage.Disk;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.DiskStreams;
import io.tickgraph.storage.LocalDisk;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.StoredCheckpoint;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/**
 * Compares whole and incremental checkpoints of shard 0 at ticks 4, 16, 64, ..., with tick 0 as the base. Arguments:
 * {@code SCENARIO GRAPH [KEY=VALUE]...}. Times are CPU time without pacing; files go to {@code java.io.tmpdir}.
 */
public record CheckpointBenchmark(Disk disk, ShardProgram program, MemorySegment topology, LocalRun run) {
    private static final String BASE_PATH = "files/base";
    private static final String TEMPORARY_PATH = "files/temporary";
    private static final int REPETITION_COUNT = 3;

    public static void main(String[] arguments) throws IOException {
        Scenario scenario =
                Scenario.readFile(Path.of(arguments[0]), List.of(arguments).subList(2, arguments.length));
        GraphManifest manifest = GraphDirectory.readManifest(Path.of(arguments[1]));
        ShardProgram program =
                new ShardedEngine().loadProgram(scenario.toJson(), manifest.toJson(), scenario.getModelJar());
        List<MemorySegment> shardFiles = LocalRun.mapShardFiles(Path.of(arguments[1]), manifest, Arena.global());
        Path directory = Files.createTempDirectory("tickgraph-checkpoints");
        var disk = new LocalDisk(directory);
        try (var run = new LocalRun(program, shardFiles, 1)) {
            new CheckpointBenchmark(disk, program, shardFiles.getFirst(), run).measureTicks(scenario.getFinalTick());
        } finally {
            disk.deletePath("files");
            Files.delete(directory);
        }
    }

    private void measureTicks(int finalTick) throws IOException {
        run.executeNextTick();
        measureCheckpoint(0, BASE_PATH, false);
        for (int tick = 1, measuredTick = 4; tick <= finalTick; tick++) {
            run.executeNextTick();
            if (tick == measuredTick) {
                measuredTick *= 4;
                for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
                    System.out.println("tick " + tick + "  whole: " + measureCheckpoint(tick, "files/whole", false)
                            + "  delta: " + measureCheckpoint(tick, BASE_PATH, true));
                }
            }
        }
    }

    private String measureCheckpoint(int tick, String path, boolean isDelta) throws IOException {
        double startMillis = getCpuMillis();
        try (DiskFile file = disk.createFile(TEMPORARY_PATH)) {
            boolean isComplete = writeCheckpoint(tick, file, isDelta);
            double writeMillis = getCpuMillis() - startMillis;
            if (isComplete) {
                disk.renamePath(TEMPORARY_PATH, isDelta ? StoredCheckpoint.getDeltaPath(path) : path);
            }
            return String.format(
                    Locale.ROOT,
                    "%.2f MB, write %.0f ms, %s",
                    file.getSizeBytes() / 1e6,
                    writeMillis,
                    isComplete ? "restore " + Math.round(measureRestoreMillis(path)) + " ms" : "abandoned");
        }
    }

    private boolean writeCheckpoint(int tick, DiskFile file, boolean isDelta) throws IOException {
        var header = new CheckpointFile.Header(1, 0, new LogPosition(tick, 0), 0, BatchSet.createEmpty(1), List.of());
        OutputStream output = DiskStreams.openOutput(file);
        try (StateCapture state = run.getExecutor(0).captureState(false)) {
            if (isDelta) {
                DeltaFile.sealFile(
                        file, tick, DeltaFile.writeDelta(output, header, state::writeTo, disk, BASE_PATH, _ -> {}));
            } else {
                CheckpointFile.writeCheckpoint(output, header, state::writeTo);
                CheckpointFile.sealFile(file);
            }
            return true;
        } catch (DeltaFile.UnusableBaseException _) {
            return false;
        }
    }

    private double measureRestoreMillis(String path) throws IOException {
        try (ShardExecutor executor = program.createExecutor(0, topology);
                StoredCheckpoint checkpoint = StoredCheckpoint.open(disk, path)) {
            double startMillis = getCpuMillis();
            executor.restoreState(checkpoint.openReader(1, 0).state());
            return getCpuMillis() - startMillis;
        }
    }

    private static double getCpuMillis() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e6;
    }
}
