package io.tickgraph.protocol.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.protocol.LogWitness;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.message.ClusterMessage;
import io.tickgraph.protocol.run.CountingEngine;
import io.tickgraph.storage.LocalDisk;
import io.tickgraph.storage.RunFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeartbeatDiskUsageTest {
    private static final long MIB = 1 << 20;

    private final ScriptedEnvironment environment = new ScriptedEnvironment();

    /** Admission takes the sum of the free bytes and the runs' bytes for the capacity of the disk. */
    @Test
    void reportsBytesOfADeletedRunUntilTheyAreMeasuredAsFree(@TempDir Path directory) throws IOException {
        Path runDirectory = Files.createDirectories(directory.resolve(RunFiles.getDirectory(1)));
        Files.write(runDirectory.resolve(RunFiles.SEGMENT_PREFIX + 0), new byte[(int) (3 * MIB)]);
        var settings = new WorkerSettings(
                new NodeIdentity("worker", "machine", "address", 1),
                1,
                List.of("coordinator"),
                1,
                MIB,
                MIB,
                MIB,
                MIB,
                WorkerSettings.DEFAULT_MIN_RELAY_WORKER_COUNT,
                false);
        var worker = new Worker(environment, new LocalDisk(directory, 4 * MIB), new CountingEngine(), settings);
        worker.start();
        environment.runFor(1600);
        long expectedBytes = sumDiskBytes(takeCapacities().getLast());

        worker.handleMessage(
                "coordinator",
                new ClusterMessage.HeartbeatReply(
                        LogWitness.NONE, List.of(1L), List.of(), List.of(), 1, Worker.HEARTBEAT_INTERVAL_NANOS));
        environment.runFor(2000);

        assertFalse(Files.exists(runDirectory));
        List<WorkerCapacity> capacities = takeCapacities();
        capacities.forEach(capacity -> assertEquals(expectedBytes, sumDiskBytes(capacity), capacity::toString));
        assertEquals(List.of(), capacities.getLast().runs());
    }

    private List<WorkerCapacity> takeCapacities() {
        return environment.takeMessages(ClusterMessage.WorkerHeartbeat.class).stream()
                .map(ClusterMessage.WorkerHeartbeat::capacity)
                .toList();
    }

    private static long sumDiskBytes(WorkerCapacity capacity) {
        return capacity.freeDiskBytes()
                + capacity.runs().stream()
                        .mapToLong(WorkerCapacity.RunUsage::diskBytes)
                        .sum();
    }
}
