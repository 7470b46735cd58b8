package io.tickgraph.protocol.state;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Decides which scenarios and snapshots of a run are resident, that is, in the commit log. A value enters the log with the
 * command that creates it, and the leader then stores it in a blob. From then on, only a live run has copies of values: those
 * that its coordinator and workers use, so that no failover waits for a blob. See journal/commit-log-references.md.
 */
public final class Residency {
    private Residency() {}

    /** Returns whether a coordinator can start the live {@code run}. That stays true for the rest of the run's epoch. */
    public static boolean isLoaded(RunRecord run) {
        return run.progress().frontier().map(Frontier::isResident).orElse(true)
                && findUnloadedScenario(run).isEmpty();
    }

    /** Considers the scenarios of the committed tick, of all later ones, and of the ticks with unsealed rows. */
    public static Optional<ScenarioFile.Reference> findUnloadedScenario(RunRecord run) {
        RunSpec spec = run.getSpec();
        if (spec.streamStoredSpecs().allMatch(RunSpec::isResident)) {
            return Optional.empty();
        }
        return spec
                .listSpecsSince(Math.min(run.getCommittedTick(), run.artifacts().sealedTick() + 1))
                .stream()
                .filter(required -> !required.isResident())
                .flatMap(required -> required.scenarioFile().stream())
                .findFirst();
    }

    static RunRecord storeScenario(RunRecord run, Command.StoreScenario command) {
        return run.withSpec(run.getSpec()
                .mapLineage(spec -> spec.getForkTick() == command.forkTick()
                                && spec.scenarioFile().isEmpty()
                        ? spec.withScenarioFile(command.blob())
                        : spec));
    }

    static RunRecord storeSnapshot(RunRecord run, Command.StoreSnapshot command) {
        return mapSnapshots(
                run,
                snapshot -> snapshot.getTick() == command.tick()
                                && snapshot.manifest().isEmpty()
                                && SnapshotManifest.hashShards(snapshot.residentShards())
                                        .equals(command.shardsHash())
                        ? snapshot.withManifest(command.manifest())
                        : snapshot);
    }

    static RunRecord loadScenario(RunRecord run, Command.LoadScenario command) {
        if (!isLoading(run)) {
            return run;
        }
        RunSpec spec = run.getSpec()
                .mapLineage(other ->
                        other.scenarioFile().map(ScenarioFile.Reference::blob).equals(Optional.of(command.blob()))
                                ? other.loadScenario(command.content())
                                : other);
        return clearStall(run.withSpec(run.isInternal() ? spec.withResultSchema(new byte[0]) : spec));
    }

    static RunRecord loadSnapshot(RunRecord run, Command.LoadSnapshot command) {
        return isLoading(run)
                ? clearStall(mapSnapshots(
                        run,
                        snapshot -> snapshot.getFiles().manifest().equals(Optional.of(command.manifest()))
                                ? snapshot.loadManifest(command.content())
                                : snapshot))
                : run;
    }

    static RunRecord setStall(RunRecord run, Stall stall) {
        return isLoading(run) ? run.withLifecycle(run.lifecycle().withStall(Optional.of(stall))) : run;
    }

    static boolean isLoading(RunRecord run) {
        return run.lifecycle().isLive() && !isLoaded(run);
    }

    private static RunRecord clearStall(RunRecord run) {
        return run.withLifecycle(run.lifecycle().withStall(Optional.empty()));
    }

    /** Removes the copies that {@code original} does not use. A live run uses its latest snapshot and its latest backup. */
    static RunRecord evictCopies(RunRecord original) {
        boolean isLive = original.lifecycle().isLive();
        Artifacts artifacts = original.artifacts();
        int latestTick = isLive ? findLatestTick(artifacts.snapshots()) : Integer.MIN_VALUE;
        int backupTick = isLive ? findLatestTick(artifacts.listBackups()) : Integer.MIN_VALUE;
        RunRecord run = mapSnapshots(
                original,
                snapshot -> snapshot.getTick() == latestTick || snapshot.getTick() == backupTick
                        ? snapshot
                        : snapshot.evictManifest());
        return updateFrontier(isLive ? run : run.withSpec(run.getSpec().mapLineage(RunSpec::evictScenario)));
    }

    private static int findLatestTick(List<Artifacts.Snapshot> snapshots) {
        return snapshots.stream().mapToInt(Artifacts.Snapshot::getTick).max().orElse(Integer.MIN_VALUE);
    }

    /** The frontier of a run that has yet to start is that of a snapshot, and is evicted and loaded with it. */
    private static RunRecord updateFrontier(RunRecord run) {
        Frontier frontier = run.progress().frontier().orElse(null);
        boolean isLive = run.lifecycle().isLive();
        if (frontier == null || frontier.isResident() == isLive) {
            return run;
        }
        return run.artifacts()
                .findSnapshot(frontier.tick())
                .filter(snapshot -> snapshot.isResident() == isLive)
                .map(snapshot -> run.withProgress(run.progress().withFrontier(Optional.of(snapshot.frontier()))))
                .orElse(run);
    }

    private static RunRecord mapSnapshots(RunRecord run, UnaryOperator<Artifacts.Snapshot> change) {
        Artifacts artifacts = run.artifacts();
        List<Artifacts.Snapshot> snapshots =
                artifacts.snapshots().stream().map(change).toList();
        return snapshots.equals(artifacts.snapshots())
                ? run
                : run.withArtifacts(new Artifacts(snapshots, artifacts.outputParts(), artifacts.sealedTick()));
    }
}
