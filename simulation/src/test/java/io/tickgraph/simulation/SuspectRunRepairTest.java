package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.OutputCoverage;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.storage.BlobFiles;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run loses all copies of its output parts, and their repair makes a tick suspect. */
class SuspectRunRepairTest {
    /** An epidemic with output rows, which the protocol treats as a jar. */
    private static final Workload WORKLOAD = Workload.getVariant(31, true);

    private static final int SUSPECT_TICK = findTickWithRows(9);

    @ParameterizedTest(name = "machineCount={0}")
    @ValueSource(ints = {1, 3})
    void recomputesRowsBeforeTheSuspectTick(int machineCount) throws IOException {
        try (var script = createSuspectRun(machineCount)) {
            script.runFor(120 * SECOND_NANOS);

            assertTrustedRows(script);
        }
    }

    /** Repairs start after 1, 3 and 7 minutes, and each has one retry. */
    @Test
    void keepsTrustedTicksAndBacksOffWhileTheirRepairDiffers() throws IOException {
        try (var script = createSuspectRun(3)) {
            int wrongTick = findTickWithRows(1);
            assertTrue(wrongTick < SUSPECT_TICK);
            script.cluster.engine.outputsByTick.put(wrongTick, new byte[0]);
            Artifacts artifacts = script.getRun(1).artifacts();
            long firstRunId = script.cluster.commitLog.getState().nextRunId();
            script.runFor(240 * SECOND_NANOS);

            ClusterState state = script.cluster.commitLog.getState();
            assertEquals(4, state.nextRunId() - firstRunId);
            String failure = state.getRecomputations(1).getFirst().lifecycle().failure();
            assertTrue(failure.contains("tick " + wrongTick + " differs"), failure);
            assertEquals(
                    OptionalInt.of(SUSPECT_TICK), script.getRun(1).lifecycle().firstSuspectTick());
            assertEquals(artifacts, script.getRun(1).artifacts());
        }
    }

    private static int findTickWithRows(int minTick) {
        return IntStream.rangeClosed(minTick, WORKLOAD.spec.finalTick())
                .filter(tick -> WORKLOAD.expectedOutputHashes[tick] != 0)
                .findFirst()
                .orElseThrow();
    }

    private static ScriptedRun createSuspectRun(int machineCount) throws IOException {
        var script = new ScriptedRun(1, WORKLOAD, machineCount, SimulatedCluster.AMPLE_MEMORY_BYTES);
        script.finishRuns();
        script.cluster.checker.isEnabled = false; // It rejects every failed run.
        script.cluster.engine.outputsByTick.put(SUSPECT_TICK, new byte[0]);
        script.destroyBlobs(script.getRun(1).listBlobs().outputParts());
        script.runUntil("the suspect tick", () -> script.getRun(1).lifecycle().isSuspect(SUSPECT_TICK));
        assertTrue(
                script.getRun(1).artifacts().outputParts().stream()
                        .anyMatch(part -> part.firstTick() < SUSPECT_TICK && part.lastTick() >= SUSPECT_TICK),
                "No part has both trusted and suspect ticks");
        return script;
    }

    private static void assertTrustedRows(ScriptedRun script) {
        RunRecord run = script.getRun(1);
        assertEquals(OptionalInt.of(SUSPECT_TICK), run.lifecycle().firstSuspectTick());
        Artifacts artifacts = run.getTrustedArtifacts();
        for (Artifacts.OutputPart part : artifacts.outputParts()) {
            assertTrue(
                    script.cluster.workers.stream()
                            .anyMatch(worker ->
                                    worker.disk.getDurableFiles("blobs").containsKey(BlobFiles.getPath(part.blob()))),
                    "No worker holds " + part);
        }
        long[] expectedHashes = Arrays.copyOf(WORKLOAD.expectedOutputHashes, SUSPECT_TICK);
        assertTrue(Arrays.stream(expectedHashes).anyMatch(hash -> hash != 0));
        assertArrayEquals(expectedHashes, Arrays.copyOf(script.client.hashOutputs(artifacts), SUSPECT_TICK));
        assertEquals(Optional.empty(), OutputCoverage.findDefect(run));
        assertEquals(List.of(), script.cluster.commitLog.getState().getRecomputations(1));
    }
}
