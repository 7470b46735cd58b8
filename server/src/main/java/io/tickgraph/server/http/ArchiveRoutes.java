package io.tickgraph.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.InternalServerErrorResponse;
import io.tickgraph.protocol.admission.AdmissionPlanner;
import io.tickgraph.protocol.state.Archive;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.OutputCoverage;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.server.api.OutputStatus;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.SnapshotStatus;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Lists the blobs of snapshots and outputs. The leader recomputes lost blobs, so clients poll until they are ready. */
final class ArchiveRoutes {
    private final ClusterGateway cluster;
    private final RunRepository runs;
    private final ClusterBlobs blobs;

    ArchiveRoutes(ClusterGateway cluster, RunRepository runs, ClusterBlobs blobs) {
        this.cluster = cluster;
        this.runs = runs;
        this.blobs = blobs;
    }

    void registerRoutes(RoutesConfig routes) {
        routes.post(Requests.RUN_PATH + "/snapshots/{tick}", context -> context.json(requestSnapshot(context)));
        routes.get(Requests.RUN_PATH + "/outputs", context -> context.json(listOutputs(context)));
    }

    private SnapshotStatus requestSnapshot(Context context) {
        ClusterState state = cluster.readState();
        RunRecord run = runs.requireRun(state, Requests.parseRunId(context));
        int tick = Requests.requireCommittedTick(run, Requests.parseLong("tick", context.pathParam("tick")));
        Archive.Snapshot snapshot = run.archive().findSnapshot(tick).orElse(null);
        if (snapshot != null && blobs.findMissing(snapshot.shards()).isEmpty()) {
            return new SnapshotStatus(tick, true, tick, "", snapshot.shards());
        }
        Lifecycle lifecycle = run.lifecycle();
        if (tick == run.getSpec().finalTick() && lifecycle.isLive() && lifecycle.getState() != RunState.PAUSED) {
            return createPending(tick, -1, lifecycle.getStallReason()); // The run is storing its final state.
        }
        ClusterState started = findRecomputation(state, run, tick).isPresent()
                ? state
                : cluster.proposeCommand(runs.prependRestoration(
                        state,
                        run.id(),
                        skipMissingSnapshots(run, Command.Recompute.createForSnapshot(run.id(), tick))));
        // A recomputation that this request has created is queued only for a moment.
        boolean isNew = started.sequence() > state.sequence();
        String missingReason = snapshot == null ? "" : describeMissing(snapshot.shards());
        return findRecomputation(started, run, tick)
                .filter(internal -> !internal.lifecycle().hasFailure()) // A retry will replace it.
                .map(RunViews.createRunDescriber(cluster, started))
                .map(internal -> createPending(
                        tick,
                        internal.committedTick(),
                        isNew || !missingReason.isEmpty() ? missingReason : internal.reason()))
                .orElseGet(() -> createPending(tick, -1, missingReason));
    }

    private Command skipMissingSnapshots(RunRecord run, Command.Recompute command) {
        Set<BlobRef> missingBlobs =
                Set.copyOf(blobs.findMissing(run.archive().truncateAfter(command.tick()).snapshots().stream()
                        .flatMap(snapshot -> snapshot.shards().stream())
                        .toList()));
        return command.skipMissingSnapshots(run, missingBlobs::contains);
    }

    private OutputStatus listOutputs(Context context) {
        ClusterState state = cluster.readState();
        RunRecord run = runs.requireRun(state, Requests.parseRunId(context));
        List<Archive.OutputPart> parts = run.getTrustedArchive().outputParts();
        String reason = OutputCoverage.findDefect(run)
                .map(ticks -> "The output files do not cover each of the ticks " + ticks.firstTick() + ".."
                        + ticks.lastTick() + " exactly once")
                .orElseGet(() -> describeMissing(
                        parts.stream().map(Archive.OutputPart::blob).toList()));
        Lifecycle lifecycle = run.lifecycle();
        boolean isSealing = lifecycle.phase().isTerminal()
                && !lifecycle.hasFailure()
                && lifecycle.recomputesOutputs()
                && run.getOutputTick() < run.getCommittedTick();
        boolean isReady = reason.isEmpty() && !isSealing;
        if (!isReady) {
            state.getRecomputations(run, Submission.Goal.OUTPUTS).forEach(ArchiveRoutes::checkNotFailed);
        }
        OutputCoverage.TickRange end = OutputCoverage.findUnverifiedEnd(run).orElse(null);
        if (isReady && end != null) {
            // Without a recomputation nothing can tell, and the rows are probably complete.
            isReady = !ensureRecomputation(state, run, end);
            reason = "An earlier release may have lost the output rows of the ticks "
                    + end.firstTick() + ".." + end.lastTick()
                    + (isReady
                            ? ", if they had any, and they cannot be recomputed now"
                            : ", which are being recomputed");
        }
        OutputCoverage.TickRange unsealed = OutputCoverage.findUnsealedEnd(run).orElse(null);
        if (isReady && end == null && unsealed != null && ensureRecomputation(state, run, unsealed)) {
            // Without a reason, clients that need no tick after outputTick read the stored rows at once.
            isReady = false;
        }
        return new OutputStatus(isReady, reason, Math.min(run.getOutputTick(), run.getLastTrustedTick()), parts);
    }

    /** Starts a recomputation of the outputs of {@code ticks} unless one is in progress. Returns false if none can execute now. */
    private boolean ensureRecomputation(ClusterState state, RunRecord run, OutputCoverage.TickRange ticks) {
        List<RunRecord> recomputations = state.getRecomputations(run, Submission.Goal.OUTPUTS);
        if (!OutputCoverage.mayRecomputeEnd(run)
                || recomputations.stream().anyMatch(ArchiveRoutes::hasFailedTwice)
                || recomputations.stream()
                        .map(RunViews.createRunDescriber(cluster, state))
                        .anyMatch(ArchiveRoutes::lacksResources)) {
            return false;
        }
        if (recomputations.isEmpty()) {
            var purpose = new Submission.Recomputation(run.id(), Submission.Goal.OUTPUTS, ticks.firstTick());
            cluster.proposeCommand(runs.prependRestoration(
                    state, run.id(), skipMissingSnapshots(run, new Command.Recompute(purpose, ticks.lastTick()))));
        }
        return true;
    }

    private static boolean lacksResources(RunStatus run) {
        return run.state() == RunState.PAUSED
                || (run.state() == RunState.QUEUED
                        && !List.of("", AdmissionPlanner.STARTING_REASON).contains(run.reason()));
    }

    private String describeMissing(List<BlobRef> required) {
        int missingCount = blobs.findMissing(required).size();
        return missingCount == 0 ? "" : "No live worker holds " + missingCount + " of " + required.size() + " files";
    }

    private static SnapshotStatus createPending(int tick, int recomputedTick, String reason) {
        return new SnapshotStatus(tick, false, recomputedTick, reason, List.of());
    }

    /** Returns the internal run that produces the snapshot at {@code tick}, or the one at the fork's tick that it needs. */
    private static Optional<RunRecord> findRecomputation(ClusterState state, RunRecord target, int tick) {
        int forkTick = target.getSpec().getSpecAt(tick).getForkTick();
        Optional<RunRecord> recomputation = state.getRecomputations(target.id()).stream()
                .filter(run -> run.submission().hasGoal(Submission.Goal.SNAPSHOT))
                .filter(run ->
                        run.getSpec().finalTick() == tick || run.getSpec().finalTick() == forkTick)
                .findFirst();
        recomputation.ifPresent(ArchiveRoutes::checkNotFailed);
        return recomputation;
    }

    private static void checkNotFailed(RunRecord recomputation) {
        if (hasFailedTwice(recomputation)) {
            throw new InternalServerErrorResponse(
                    "Cannot recompute tick " + recomputation.getSpec().finalTick() + ": "
                            + recomputation.lifecycle().getReason());
        }
    }

    private static boolean hasFailedTwice(RunRecord recomputation) {
        return recomputation.lifecycle().hasFailure()
                && recomputation.submission().isRetry();
    }
}
