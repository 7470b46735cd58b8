package io.tickgraph.server.process;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.RunCatalog;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.StoredVersion;
import io.tickgraph.server.raft.StoredState;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Refuses an upgrade that would lose output rows or snapshots. Those that are not stored can be obtained only by executing
 * their ticks again, since the upgrade discards logs and checkpoints. This release cannot do so for a run with a
 * corrected rule, and cannot rely on it for a jar that was not checked for determinism.
 */
public final class UpgradeCheck {
    private static final String LOST_SNAPSHOTS_VARIABLE = "TICKGRAPH_ACCEPT_LOST_SNAPSHOTS";

    private static final String IRREPRODUCIBLE_MODELS =
            "a rule that has since been corrected, or a model jar that has verify = \"sampled\" or was submitted before release 0.3.0";

    private UpgradeCheck() {}

    /** Must precede the start of the commit log, after which the earlier release cannot open it. */
    public static void checkDataDirectory(Path dataDirectory, long clusterId) throws IOException {
        checkDataDirectory(dataDirectory, clusterId, _ -> true);
    }

    /** Also refuses a snapshot with a blob that is in none of {@code allDataDirectories}, those of the cluster's processes. */
    public static void checkDataDirectory(Path dataDirectory, long clusterId, List<Path> allDataDirectories)
            throws IOException {
        checkDataDirectory(dataDirectory, clusterId, blob -> hasCopy(blob, allDataDirectories));
    }

    static boolean hasCopy(BlobRef blob, List<Path> dataDirectories) {
        return dataDirectories.stream()
                .map(directory -> DataDirectory.getStorePath(directory).resolve(BlobFiles.getPath(blob)))
                .anyMatch(file -> !Files.notExists(file));
    }

    private static void checkDataDirectory(Path dataDirectory, long clusterId, Predicate<BlobRef> hasCopy)
            throws IOException {
        Path commitLogDirectory = DataDirectory.getCommitLogPath(dataDirectory);
        if (!Files.isDirectory(commitLogDirectory)) {
            return;
        }
        // A log with a value of the current format has been upgraded already.
        for (ClusterState state : StoredState.readStates(
                commitLogDirectory, clusterId, new ClusterStateMachine(), ClusterStateMachine::hasCurrentFormat)) {
            checkState(state, hasCopy);
            if (!"1".equals(System.getenv(LOST_SNAPSHOTS_VARIABLE))) {
                checkSnapshots(state, DataDirectory.getStorePath(dataDirectory), hasCopy);
            }
        }
    }

    static void checkState(ClusterState state, Predicate<BlobRef> hasCopy) {
        var runIds = new ArrayList<Long>();
        for (RunRecord run : state.runs()) {
            if (!run.isInternal()
                    && !run.lifecycle().hasFailure()
                    && run.lifecycle().recomputesOutputs()
                    && run.getOutputTick() < run.getCommittedTick()
                    && usesCorrectedRule(
                            state, run, findStoredTick(run, run.getOutputTick(), hasCopy), run.getCommittedTick())) {
                runIds.add(run.id());
            }
        }
        if (!runIds.isEmpty()) {
            throw new InvalidInputException("Cannot upgrade without losing output rows of the runs " + runIds
                    + ", which use " + IRREPRODUCIBLE_MODELS + ". Nothing was changed. "
                    + "Start the earlier release again, execute 'tickgraph cancel' and then 'tickgraph results' for each "
                    + "of these runs, and repeat the upgrade. For a jar's run, which may be able to continue, 'tickgraph "
                    + "pause' can replace 'cancel' while it is RUNNING; a QUEUED or pre-empted one must execute first. "
                    + "Delete a run whose rows are lost already. If the other coordinators "
                    + "already run this release, start this one with an empty data directory instead");
        }
    }

    /**
     * Checks the final snapshots of completed runs, which an earlier release may have evicted, {@code snapshot_ticks}, and the
     * snapshots from which unfinished forks start or are recomputed.
     */
    static void checkSnapshots(ClusterState state, Path storeDirectory, Predicate<BlobRef> hasCopy) {
        var ticksByRun = new TreeMap<Long, List<Integer>>();
        Consumer<RunRecord> checkRun = run -> {
            List<Integer> ticks = listRequiredSnapshotTicks(run, hasCopy).stream()
                    .filter(tick -> needsCorrectedRule(state, run, tick, hasCopy))
                    .toList();
            if (!ticks.isEmpty()) {
                ticksByRun.put(run.id(), ticks);
            }
        };
        state.runs().forEach(checkRun);
        for (RunCatalog.Page page : state.catalog().pages()) {
            readPage(state.catalog(), page, storeDirectory).forEach(checkRun);
        }
        if (!ticksByRun.isEmpty()) {
            throw new InvalidInputException("Cannot upgrade without losing the snapshots " + ticksByRun
                    + " (RUN=[TICK]), which are not stored, and whose runs use " + IRREPRODUCIBLE_MODELS
                    + ". Nothing was changed. Start the earlier release again, execute 'tickgraph export RUN "
                    + "--tick TICK --output FILE' for each, which recomputes and stores it, and repeat the upgrade. To "
                    + "upgrade without those that remain, set the environment variable " + LOST_SNAPSHOTS_VARIABLE
                    + "=1 for every coordinator");
        }
    }

    private static List<Integer> listRequiredSnapshotTicks(RunRecord run, Predicate<BlobRef> hasCopy) {
        RunSpec spec = run.getSpec();
        var ticks = new TreeSet<>(spec.snapshotTicks());
        if (run.lifecycle().phase() == RunState.COMPLETED) {
            ticks.add(spec.finalTick());
        }
        ticks.removeIf(tick -> tick <= spec.getForkTick());
        if (!run.lifecycle().phase().isTerminal()
                && findStoredTick(run, run.getCommittedTick(), hasCopy) < spec.getForkTick()) {
            ticks.add(spec.getForkTick());
        }
        return ticks.stream()
                .filter(tick -> !run.isInternal() && tick <= run.getLastTrustedTick())
                .toList();
    }

    /** Returns whether the state at {@code tick} can be obtained only by executing a scenario with a corrected rule. */
    private static boolean needsCorrectedRule(ClusterState state, RunRecord run, int tick, Predicate<BlobRef> hasCopy) {
        int storedTick = findStoredTick(run, tick, hasCopy);
        return storedTick < tick && usesCorrectedRule(state, run, storedTick, tick);
    }

    /** Returns the tick of the latest complete snapshot up to {@code tick}, or -1. */
    private static int findStoredTick(RunRecord run, int tick, Predicate<BlobRef> hasCopy) {
        return run.artifacts().snapshots().stream()
                .filter(snapshot -> snapshot.getTick() <= tick
                        && snapshot.residentShards().stream().allMatch(hasCopy))
                .mapToInt(Artifacts.Snapshot::getTick)
                .max()
                .orElse(-1);
    }

    /** Refuses a missing or damaged copy, since this coordinator would otherwise upgrade its log while the others refuse. */
    private static List<RunRecord> readPage(RunCatalog catalog, RunCatalog.Page page, Path storeDirectory) {
        Path file = storeDirectory.resolve(BlobFiles.getPath(page.blob()));
        try {
            return catalog.decodePage(Files.readAllBytes(file)).stream()
                    .filter(run -> page.containsRun(run.id()))
                    .toList();
        } catch (IOException | RuntimeException exception) {
            throw new InvalidInputException(
                    "Cannot check whether the upgrade would lose snapshots, because the page of finished runs " + file
                            + " is unreadable: " + exception + ". Nothing was changed. Copy that file from another "
                            + "coordinator's data directory, and repeat the upgrade. If none has it, or the others "
                            + "already run this release, set the environment variable " + LOST_SNAPSHOTS_VARIABLE
                            + "=1 to skip the check",
                    exception);
        }
    }

    private static GraphManifest parseManifest(ClusterState state, RunRecord run) {
        return GraphManifest.parseJson(
                state.findGraph(run.getSpec().graphId()).orElseThrow().manifestJson());
    }

    /** Considers the scenarios of the ticks after {@code storedTick}, up to {@code lastTick}. */
    private static boolean usesCorrectedRule(ClusterState state, RunRecord run, int storedTick, int lastTick) {
        GraphManifest graph = parseManifest(state, run);
        for (RunSpec spec : run.getSpec().getSpecAt(lastTick).listLineage()) {
            if (usesCorrectedRule(spec, graph)) {
                return true;
            }
            if (spec.getForkTick() <= storedTick) {
                break;
            }
        }
        return false;
    }

    /**
     * Assumes a corrected rule in a jar, unless it has the present rules and two JVMs have agreed on each of its ticks. Few
     * coordinators hold it, and only its execution shows whether this release reproduces it.
     */
    private static boolean usesCorrectedRule(RunSpec spec, GraphManifest graph) {
        if (spec.modelJar().isPresent()) {
            return !StoredVersion.isAfterThirdVersion(spec.scenarioJson())
                    || !spec.getPolicy().verifiesBeforeCommit();
        }
        try {
            ModelLoader.loadModel(Scenario.parseJson(spec.resolveScenarioJson()), graph, new byte[0])
                    .checkExecutable();
            return false;
        } catch (InvalidInputException _) {
            return true;
        }
    }
}
