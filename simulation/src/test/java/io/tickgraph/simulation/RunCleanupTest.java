package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.protocol.state.RunBlobs;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.storage.BlobFiles;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a run leaves on the workers when it is interrupted between storing a blob and referring to it. */
class RunCleanupTest {
    /** An epidemic with output tables, in 6 shards. */
    private static final int VARIANT = 5;

    @Test
    void deletesUnsealedOutputPartsOfADeletedRun() {
        try (var script = startRunUntilFirstPart()) {
            assertEquals(List.of(), script.getRun(1).archive().outputParts());
            script.deleteRun();

            script.runFor(60 * SECOND_NANOS);

            assertEquals(Set.of(), listDerivedFiles(script));
        }
    }

    @Test
    void deletesUnsealedOutputPartsOfAnEarlierEpochAndKeepsTheSealedOnes() {
        try (var script = startRunUntilFirstPart()) {
            script.applyChange(new RunChange.DiscardTicks("Corrupt memory"));
            script.finishRuns();
            script.runFor(60 * SECOND_NANOS);

            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
            RunBlobs blobs = script.getRun(1).listBlobs();
            assertFalse(blobs.outputParts().isEmpty());
            assertEquals(
                    Stream.concat(
                                    blobs.outputParts().stream(),
                                    blobs.snapshots().stream().flatMap(List::stream))
                            .map(BlobFiles::getPath)
                            .collect(Collectors.toSet()),
                    listDerivedFiles(script));
        }
    }

    private static ScriptedRun startRunUntilFirstPart() {
        var script = new ScriptedRun(1, VARIANT, 3);
        script.runUntil("an output part", () -> !listDerivedFiles(script).isEmpty());
        return script;
    }

    /** Returns the paths of the workers' blobs, without the graph and the histories. */
    private static Set<String> listDerivedFiles(ScriptedRun script) {
        Set<String> paths = script.cluster.workers.stream()
                .flatMap(worker -> worker.disk.listDirectory("blobs").stream())
                .map(name -> "blobs/" + name)
                .filter(path -> path.endsWith(".v1"))
                .collect(Collectors.toCollection(HashSet::new));
        script.cluster.workload.graph.listBlobs().forEach(blob -> paths.remove(BlobFiles.getPath(blob)));
        script.cluster.commitLog.getState().runs().stream()
                .flatMap(run -> run.listBlobs().histories().stream())
                .forEach(blob -> paths.remove(BlobFiles.getPath(blob)));
        return paths;
    }
}
