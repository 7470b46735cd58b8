package io.tickgraph.server.process;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunCatalog;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.protocol.state.TickTimings;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.server.api.RunSpecs;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeCheckTest {
    /** Release 0.2.0 counted other people as {@code detected} if an isolation had {@code where}. */
    private static final String CORRECTED_SETTING = ",\"where\":{\"age\":{\"min\":65}}";

    private static final String SCENARIO = """
            {"format_version":2,"seed":1,"ticks":10,"model":{"name":"epidemic","states":["S","I"],
            "transmissions":[{"from":"S","to":"I","contact":"I","probability":0.02}],
            "seeds":[{"tick":0,"state":"I","fraction":0.1}],
            "interventions":[{"type":"isolation","states":"I","duration":1,"probability":0.05%s}],
            "outputs":{"transitions":true,"interventions":true}}}""";

    private static final BlobRef SNAPSHOT_BLOB = BlobFiles.computeReference(new byte[0]);

    @TempDir
    private Path directory;

    private ClusterState state = ClusterState.INITIAL;

    @Test
    void refusesRunWithCorrectedRuleUntilItsRowsAreSealed() throws IOException {
        commitTickWithRows(CORRECTED_SETTING);
        var error = assertThrows(InvalidInputException.class, this::checkRows);
        assertTrue(error.toString().contains("output rows of the runs [1]"), error::toString);

        applyChange(new RunChange.SealOutputs(0, 0, List.of()));
        assertDoesNotThrow(this::checkRows);
    }

    @Test
    void acceptsUnsealedRowsOfRunThatCanContinue() throws IOException {
        commitTickWithRows("");
        assertDoesNotThrow(this::checkRows);
    }

    @ParameterizedTest
    @CsvSource({"1, SAMPLED", "2, SAMPLED", "3, SAMPLED", "3, JAR_TWO_PROCESSES", "4, SAMPLED"})
    void refusesUnsealedRowsOfAJarWithoutReadingIt(int formatVersion, VerificationPolicy policy) throws IOException {
        commitJarTickWithRows(formatVersion, policy);
        assertThrows(InvalidInputException.class, this::checkRows);
        applyChange(new RunChange.SealOutputs(0, 0, List.of()));
        assertDoesNotThrow(this::checkRows);
    }

    @Test
    void acceptsUnsealedRowsOfAJarThatTwoProcessesHaveReproduced() throws IOException {
        commitJarTickWithRows(4, VerificationPolicy.JAR_TWO_PROCESSES);
        assertDoesNotThrow(this::checkRows);
    }

    /** Its replicas are discarded, so it starts again from that snapshot. */
    @Test
    void refusesRunningForkThatHasLostItsFirstSnapshot() throws IOException {
        completeRun(CORRECTED_SETTING);
        RunSpec spec = state.findRun(1).orElseThrow().getSpec();
        applyCommand(new Command.SubmitRun("fork", 0, spec, 1, Optional.of(new Command.ForkPoint(1, 10))));
        applyCommand(new Command.AdmitRun(2, List.of()));
        applyCommand(new Command.DeleteRun(1));
        assertDoesNotThrow(this::checkSnapshots);

        Files.delete(getSnapshotFile());

        var error = assertThrows(InvalidInputException.class, this::checkSnapshots);
        assertTrue(error.toString().contains("snapshots {2=[10]}"), error::toString);
    }

    private void commitJarTickWithRows(int formatVersion, VerificationPolicy policy) throws IOException {
        String sha256 = "0".repeat(64);
        commitTickWithRows("""
                {"format_version":%d,"seed":1,"ticks":10,"model":{"name":"decay","jar_sha256":"%s"}}""".formatted(formatVersion, sha256), Optional.of(new BlobRef(sha256, 1)), policy);
    }

    @Test
    void refusesEvictedSnapshotOfRunWithCorrectedRule() throws IOException {
        completeRun(CORRECTED_SETTING);
        assertDoesNotThrow(this::checkSnapshots);
        applyCommand(new Command.DropSnapshot(1, 10));
        assertRefusesFinalSnapshot();

        storePage();
        assertRefusesFinalSnapshot();
    }

    @ParameterizedTest(name = "isMissing={0}")
    @ValueSource(booleans = {false, true})
    void refusesUnreadablePage(boolean isMissing) throws IOException {
        completeRun(CORRECTED_SETTING);
        Path file = storePage();
        assertDoesNotThrow(this::checkSnapshots);
        if (isMissing) {
            Files.delete(file);
        } else {
            Files.write(file, new byte[] {4, 0});
        }
        var error = assertThrows(InvalidInputException.class, this::checkSnapshots);
        assertTrue(error.toString().contains(file.toString()), error::toString);
    }

    @Test
    void acceptsEvictedSnapshotThatCanBeRecomputed() throws IOException {
        completeRun("");
        applyCommand(new Command.DropSnapshot(1, 10));
        assertDoesNotThrow(this::checkSnapshots);
    }

    @ParameterizedTest(name = "hasCorrectedRule={0}")
    @ValueSource(booleans = {false, true})
    void refusesQueuedForkUntilItHasItsFirstSnapshot(boolean hasCorrectedRule) throws IOException {
        completeRun(hasCorrectedRule ? CORRECTED_SETTING : "");
        RunSpec spec = state.findRun(1).orElseThrow().getSpec();
        applyCommand(new Command.SubmitRun("stored", 0, spec, 1, Optional.of(new Command.ForkPoint(1, 10))));
        assertDoesNotThrow(this::checkSnapshots);

        applyCommand(new Command.SubmitRun("awaiting", 0, spec, 1, Optional.of(new Command.ForkPoint(1, 4))));
        if (hasCorrectedRule) {
            var error = assertThrows(InvalidInputException.class, this::checkSnapshots);
            assertTrue(error.toString().contains("snapshots {3=[4]}"), error::toString);
            applyCommand(new Command.CancelRun(3));
        }
        assertDoesNotThrow(this::checkSnapshots);
    }

    @Test
    void refusesRegisteredSnapshotWithoutACopy() throws IOException {
        completeRun(CORRECTED_SETTING);
        assertDoesNotThrow(this::checkSnapshots);
        Files.delete(getSnapshotFile());
        assertRefusesFinalSnapshot();
    }

    private void checkRows() {
        UpgradeCheck.checkState(state, _ -> true);
    }

    private void checkSnapshots() {
        List<Path> dataDirectories = List.of(directory.resolve("worker-1"), directory.resolve("worker-2"));
        UpgradeCheck.checkSnapshots(state, directory, blob -> UpgradeCheck.hasCopy(blob, dataDirectories));
    }

    private Path getSnapshotFile() {
        return DataDirectory.getStorePath(directory.resolve("worker-2")).resolve(BlobFiles.getPath(SNAPSHOT_BLOB));
    }

    /** Moves run 1 out of the commit log, and returns the file of its page. */
    private Path storePage() throws IOException {
        byte[] page = RunCatalog.encodePage(state.sequence(), state.runs());
        BlobRef blob = BlobFiles.computeReference(page);
        Path file = directory.resolve(BlobFiles.getPath(blob));
        Files.createDirectories(file.getParent());
        Files.write(file, page);
        applyCommand(new Command.StoreRuns(state.sequence(), blob, Set.of(1L)));
        assertTrue(state.runs().isEmpty());
        return file;
    }

    private void assertRefusesFinalSnapshot() {
        var error = assertThrows(InvalidInputException.class, this::checkSnapshots);
        assertTrue(error.toString().contains("snapshots {1=[10]}"), error::toString);
    }

    private void completeRun(String isolationSetting) throws IOException {
        commitTickWithRows(isolationSetting);
        var frontier = new Frontier(10, new long[0], List.of(), 0, 0, 0);
        applyChange(new RunChange.Commit(
                IntStream.rangeClosed(1, 10)
                        .mapToObj(tick -> new TickSummary(tick, 0, new long[0], 0, 0, 1))
                        .toList(),
                frontier,
                TickTimings.ZERO));
        applyChange(new RunChange.SealOutputs(0, 10, List.of()));
        Files.createDirectories(getSnapshotFile().getParent());
        Files.createFile(getSnapshotFile());
        applyChange(new RunChange.AddSnapshot(new Artifacts.Snapshot(frontier, List.of(SNAPSHOT_BLOB))));
        applyChange(new RunChange.Complete());
        applyChange(new RunChange.Retire());
    }

    private void commitTickWithRows(String isolationSetting) throws IOException {
        commitTickWithRows(SCENARIO.replace("%s", isolationSetting), Optional.empty(), VerificationPolicy.SAMPLED);
    }

    private void commitTickWithRows(String scenarioJson, Optional<BlobRef> modelJar, VerificationPolicy policy)
            throws IOException {
        Path graphDirectory = directory.resolve("graph");
        new GraphGenerator(GeneratorSpec.of(Profile.REGIONAL, 1000, 1, 1)).writeGraph(graphDirectory);
        GraphRecord graph = RunSpecs.createGraphRecord(GraphDirectory.readManifest(graphDirectory));
        var spec = new RunSpec(
                graph.id(),
                scenarioJson,
                modelJar,
                new byte[0],
                10,
                List.of(),
                policy,
                new long[1],
                new long[1],
                Optional.empty());
        applyCommand(new Command.RegisterGraph(graph));
        applyCommand(new Command.SubmitRun("request", 0, spec, 1, Optional.empty()));
        applyCommand(new Command.AdmitRun(1, List.of()));
        applyChange(new RunChange.Commit(
                List.of(new TickSummary(0, 0, new long[0], 0, 0, 1)),
                new Frontier(0, new long[0], List.of(), 0, 0, 0),
                TickTimings.ZERO));
    }

    private void applyChange(RunChange change) {
        applyCommand(new Command.UpdateRun(1, 0, state.sequence(), List.of(change)));
    }

    private void applyCommand(Command command) {
        state = new ClusterStateMachine().apply(state, new Command.FromVersion(2, command));
    }
}
