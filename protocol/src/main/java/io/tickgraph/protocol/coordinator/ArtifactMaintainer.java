package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.blob.BlobCatalog;
import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.OutputCoverage;
import io.tickgraph.protocol.state.RunBlobs;
import io.tickgraph.protocol.state.RunCatalog;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.SnapshotFiles;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.protocol.state.SweepChange;
import io.tickgraph.protocol.state.SweepRecord;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * On the leader, tells the catalog which blobs are referenced, and recomputes lost histories, output parts and the
 * {@code snapshot_ticks} of ended runs. Any other snapshot is recomputed only on demand.
 * Every blob stays referenced until it has a replacement, since its holders may return.
 */
final class ArtifactMaintainer {
    /** After this time without a page of finished runs or a snapshot manifest, the blobs of the other runs are repaired, and none is deleted. */
    private static final long PAGE_TIMEOUT_NANOS = 10 * SECOND_NANOS;

    private final RunServices services;
    private final BlobCatalog catalog;
    private final BlobReferences references;
    private final CatalogMaintainer runCatalog;

    private final MissingBlobs missingBlobs;
    private final FailedRecomputations failures = new FailedRecomputations();
    private OptionalLong incompleteSinceNanos = OptionalLong.empty();
    private boolean isReading;

    ArtifactMaintainer(
            RunServices services, BlobCatalog catalog, BlobReferences references, CatalogMaintainer runCatalog) {
        this.references = references;
        this.runCatalog = runCatalog;
        this.services = services;
        this.catalog = catalog;
        missingBlobs = new MissingBlobs(services, catalog);
    }

    void maintainArtifacts(boolean isLeader) {
        if (isLeader && !isReading) {
            isReading = true;
            services.commitLog().readLinearizable(state -> {
                isReading = false;
                state.ifPresent(this::maintainBlobs);
            });
        }
    }

    private void maintainBlobs(ClusterState state) {
        long nowNanos = services.environment().getNanos();
        boolean isComplete = references.isComplete(state);
        if (isComplete) {
            incompleteSinceNanos = OptionalLong.empty();
        } else {
            incompleteSinceNanos = OptionalLong.of(incompleteSinceNanos.orElse(nowNanos));
            if (nowNanos - incompleteSinceNanos.getAsLong() < PAGE_TIMEOUT_NANOS) {
                return;
            }
        }
        Set<String> busyNames = state.getLiveRuns().stream()
                .flatMap(run -> run.ownership().coordinator().stream())
                .map(NodeIdentity::name)
                .collect(Collectors.toSet());
        catalog.maintainBlobs(
                state.sequence(),
                references.listInputGroups(state),
                references.listDerivedGroups(state),
                references.listOptionalGroups(state),
                busyNames,
                claim -> claim.hasEnded(state),
                isComplete);
        missingBlobs.advanceTime(state, nowNanos);
        state.runs()
                .forEach(run -> findRepair(state, run)
                        .ifPresent(command -> services.commitLog().propose(command, _ -> {})));
        deleteObsoleteRecomputations(state, nowNanos);
        state.sweeps().forEach(this::removeLostResults);
        state.catalog().pages().forEach(page -> restoreDamagedRuns(state, page));
    }

    private void removeLostResults(SweepRecord sweep) {
        var lostResults = new TreeMap<Long, BlobRef>();
        sweep.streamMembers()
                .forEach(member -> member.getTask()
                        .result()
                        .filter(this::isLost)
                        .ifPresent(blob -> lostResults.put(member.getRunId(), blob)));
        if (!lostResults.isEmpty()) {
            services.commitLog()
                    .propose(new Command.ChangeSweep(new SweepChange.RemoveResults(sweep.id(), lostResults)), _ -> {});
        }
    }

    boolean needsRepair(RunBlobs run) {
        return run.histories().stream().anyMatch(this::isLost)
                || run.requestedSnapshots().stream().anyMatch(this::isSnapshotLost)
                || (run.isReproducible() && run.snapshots().stream().anyMatch(this::hasLostManifest))
                || run.hasOutputDefect()
                || run.trustedOutputParts().stream().anyMatch(this::isLost);
    }

    /** A run is repaired only while it is in the commit log. */
    private void restoreDamagedRuns(ClusterState state, RunCatalog.Page page) {
        Set<Long> runIds = references
                .streamPageRuns(page)
                .filter(this::needsRepair)
                .map(RunBlobs::runId)
                .collect(Collectors.toSet());
        if (!runIds.isEmpty()) {
            runCatalog.restoreRuns(state.catalog(), page, runIds::contains);
        }
    }

    /** Deletes the redundant recomputations, and the expired failed ones, so that a later request or repair starts another. */
    private void deleteObsoleteRecomputations(ClusterState state, long nowNanos) {
        Set<Long> expiredIds = failures.pollExpiredRunIds(
                state, target -> target.lacksOutputs() || needsRepair(target.listBlobs()), nowNanos);
        for (RunRecord run : state.runs()) {
            state.findTarget(run)
                    .filter(target -> isRedundant(run, target) || expiredIds.contains(run.id()))
                    .ifPresent(_ -> services.commitLog().propose(new Command.DeleteRun(run.id()), _ -> {}));
        }
    }

    /** Returns whether {@code target} has what the recomputation {@code run} would produce, as when holders return. */
    private boolean isRedundant(RunRecord run, RunRecord target) {
        return switch (run.submission().recomputation().orElseThrow().goal()) {
            case SNAPSHOT ->
                target.artifacts()
                        .findSnapshot(run.getSpec().finalTick())
                        .filter(services.isSnapshotMissing().negate())
                        .isPresent();
            case OUTPUTS ->
                OutputCoverage.findUnsealedEnd(target).isEmpty()
                        && OutputCoverage.findDefect(target).isEmpty()
                        && OutputCoverage.findUnverifiedEnd(target).isEmpty()
                        && target.listBlobs().trustedOutputParts().stream().noneMatch(catalog::isMissing);
            case HISTORY -> target.listBlobs().histories().stream().noneMatch(catalog::isMissing);
            case RECOVERY -> false; // The target's coordinator decides.
        };
    }

    private Optional<Command> findRepair(ClusterState state, RunRecord run) {
        return HistoryRestoration.findRecomputation(state, run, this::isLost)
                .or(() -> findOutputRepair(state, run))
                .or(() -> findSnapshotRepair(state, run))
                .<Command>map(command -> command.skipMissingSnapshots(run, services.isSnapshotMissing()))
                .or(() -> findLostManifest(run));
    }

    /** A lost manifest stops all collection, so its snapshot is dropped if a recomputation can replace it. */
    private Optional<Command> findLostManifest(RunRecord run) {
        return run.artifacts().snapshots().stream()
                .filter(snapshot -> hasLostManifest(snapshot.getFiles())
                        && (run.isReproducible() || run.isInternal() || snapshot.isAutomatic(run.getSpec())))
                .findFirst()
                .map(snapshot -> new Command.DropSnapshot(run.id(), snapshot.getTick()));
    }

    private boolean hasLostManifest(SnapshotFiles snapshot) {
        return snapshot.findRequiredManifest().filter(this::isLost).isPresent();
    }

    private Optional<Command.Recompute> findOutputRepair(ClusterState state, RunRecord run) {
        OutputCoverage.TickRange ticks = findTicksWithoutOutputs(run).orElse(null);
        if (ticks == null
                || run.isInternal()
                || !state.getRecomputations(run, Submission.Goal.OUTPUTS).isEmpty()
                || state.getRecomputations(run.id()).stream()
                        .anyMatch(other ->
                                !other.lifecycle().hasFailure() && precedesRepair(other, run, ticks.firstTick()))) {
            return Optional.empty();
        }
        return Optional.of(new Command.Recompute(
                new Submission.Recomputation(run.id(), Submission.Goal.OUTPUTS, ticks.firstTick()),
                run.getSpec().limitToScenario(ticks.firstTick(), ticks.lastTick())));
    }

    /** A repair does not wait for an export, unless that recomputes the state from which the scenario of {@code tick} starts. */
    private static boolean precedesRepair(RunRecord recomputation, RunRecord target, int tick) {
        return !recomputation.submission().hasGoal(Submission.Goal.SNAPSHOT)
                || recomputation.getSpec().finalTick()
                        == target.getSpec().getSpecAt(tick).getForkTick();
    }

    /** Selects the earliest snapshot, from which the recomputation of the next one then starts. */
    private Optional<Command.Recompute> findSnapshotRepair(ClusterState state, RunRecord run) {
        return run.listRestorableSnapshotTicks().stream()
                .filter(tick ->
                        isSnapshotLost(run.artifacts().findSnapshot(tick).map(Artifacts.Snapshot::getFiles)))
                .findFirst()
                .filter(_ -> state.getRecomputations(run.id()).isEmpty())
                .map(tick -> Command.Recompute.createForSnapshot(run.id(), tick));
    }

    private boolean isSnapshotLost(Optional<SnapshotFiles> snapshot) {
        return snapshot.isEmpty() || references.hasMissingBlob(snapshot.get(), this::isLost);
    }

    private Optional<OutputCoverage.TickRange> findTicksWithoutOutputs(RunRecord run) {
        List<Artifacts.OutputPart> lostParts = run.getTrustedArtifacts().outputParts().stream()
                .filter(part -> isLost(part.blob()))
                .toList();
        if (!lostParts.isEmpty()) {
            return Optional.of(new OutputCoverage.TickRange(
                    lostParts.getFirst().firstTick(), lostParts.getLast().lastTick()));
        }
        return run.lacksOutputs() ? OutputCoverage.findUnsealedEnd(run) : OutputCoverage.findDefect(run);
    }

    boolean isLost(BlobRef blob) {
        return missingBlobs.isLost(blob);
    }
}
