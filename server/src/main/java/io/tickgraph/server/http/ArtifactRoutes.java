package io.tickgraph.server.http;

import io.javalin.http.Context;
import io.javalin.http.InternalServerErrorResponse;
import io.tickgraph.protocol.admission.AdmissionPlanner;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.OutputCoverage;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.SnapshotFiles;
import io.tickgraph.protocol.state.SnapshotManifest;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.server.access.Access;
import io.tickgraph.server.access.ApiRoutes;
import io.tickgraph.server.api.OutputStatus;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.SnapshotStatus;
import io.tickgraph.server.api.VerificationStatus;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;

/** Lists the blobs of snapshots and outputs. The leader recomputes lost blobs, so clients poll until they are ready. */
final class ArtifactRoutes {
    private final ClusterGateway cluster;
    private final RunRepository runs;
    private final ClusterBlobs blobs;

    ArtifactRoutes(ClusterGateway cluster, RunRepository runs, ClusterBlobs blobs) {
        this.cluster = cluster;
        this.runs = runs;
        this.blobs = blobs;
    }

    void registerRoutes(ApiRoutes routes) {
        routes.post(
                Requests.RUN_PATH + "/snapshots/{tick}",
                Access.READ,
                context -> context.json(requestSnapshot(context)));
        routes.post(
                Requests.RUN_PATH + "/verification/{tick}",
                Access.READ,
                context -> context.json(requestVerification(context)));
        routes.get(Requests.RUN_PATH + "/outputs", Access.READ, context -> context.json(listOutputs(context)));
    }

    private SnapshotStatus requestSnapshot(Context context) {
        ClusterState state = cluster.readState();
        RunRecord run = runs.requireRun(state, Requests.parseRunId(context));
        int tick = Requests.requireCommittedTick(run, Requests.parseLong("tick", context.pathParam("tick")));
        return requestSnapshot(state, run, tick);
    }

    /** A run verifies its deferred ticks from its logs. A recomputation does so for one that is retired or pre-empted. */
    private VerificationStatus requestVerification(Context context) {
        ClusterState state = cluster.readState();
        RunRecord run = runs.requireRun(state, Requests.parseRunId(context));
        long tick = Math.min(Requests.parseLong("tick", context.pathParam("tick")), run.getLastTrustedTick());
        int settledTick = run.progress().getSettledTick();
        if (tick <= settledTick) {
            return new VerificationStatus(settledTick, "");
        }
        String delay = run.lifecycle().isRetired() || run.lifecycle().isSuspended()
                ? requestSnapshot(state, run, (int) tick).reason()
                : "";
        return new VerificationStatus(
                settledTick,
                "The ticks from " + (settledTick + 1) + " on await their second execution"
                        + (delay.isEmpty() ? "" : ". " + delay));
    }

    private SnapshotStatus requestSnapshot(ClusterState state, RunRecord run, int tick) {
        Artifacts.Snapshot snapshot = run.artifacts().findSnapshot(tick).orElse(null);
        Optional<List<BlobRef>> shards = snapshot == null ? Optional.empty() : readShards(snapshot.getFiles());
        String missingReason = shards.map(this::describeMissing)
                .orElse(snapshot == null ? "" : "No live process holds the snapshot's manifest");
        if (shards.isPresent() && missingReason.isEmpty()) {
            return new SnapshotStatus(tick, true, tick, "", shards.get());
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

        return findRecomputation(started, run, tick)
                .filter(internal -> !internal.lifecycle().hasFailure()) // A retry will replace it.
                .map(RunViews.createRunDescriber(cluster, started))
                .map(internal -> createPending(
                        tick,
                        internal.committedTick(),
                        isNew || !missingReason.isEmpty() ? missingReason : internal.reason()))
                .orElseGet(() -> createPending(tick, -1, missingReason));
    }

    /** Returns no value if a required manifest has no live holder. */
    private Optional<List<BlobRef>> readShards(SnapshotFiles snapshot) {
        Optional<BlobRef> manifest = snapshot.findRequiredManifest();
        return manifest.isEmpty()
                ? Optional.of(snapshot.residentShards())
                : manifest.filter(blob -> blobs.findMissing(List.of(blob)).isEmpty())
                        .map(blob ->
                                SnapshotManifest.decode(blobs.readBlob(blob)).shards());
    }

    private Command skipMissingSnapshots(RunRecord run, Command.Recompute command) {
        return cluster.queryService(service -> command.skipMissingSnapshots(
                run, snapshot -> snapshot.getTick() <= command.tick() && service.isSnapshotMissing(snapshot)));
    }

    private OutputStatus listOutputs(Context context) {
        ClusterState state = cluster.readState();
        RunRecord run = runs.requireRun(state, Requests.parseRunId(context));
        List<Artifacts.OutputPart> parts = run.getTrustedArtifacts().outputParts();
        String reason = OutputCoverage.findDefect(run)
                .map(ticks -> "The output files do not cover each of the ticks " + ticks.firstTick() + ".."
                        + ticks.lastTick() + " exactly once")
                .orElseGet(() -> describeMissing(
                        parts.stream().map(Artifacts.OutputPart::blob).toList()));
        Lifecycle lifecycle = run.lifecycle();
        boolean isSealing = lifecycle.phase().isTerminal()
                && !lifecycle.hasFailure()
                && lifecycle.recomputesOutputs()
                && run.getOutputTick() < run.getCommittedTick();
        boolean isReady = reason.isEmpty() && !isSealing;
        if (!isReady) {
            state.getRecomputations(run, Submission.Goal.OUTPUTS).forEach(ArtifactRoutes::checkNotFailed);
        }
        OutputCoverage.TickRange end = OutputCoverage.findUnverifiedEnd(run).orElse(null);
        if (isReady && end != null) {
            // Without a recomputation nothing can tell, and the rows are probably complete.
            isReady = !ensureRecomputation(state, run, end);
            reason = OutputStatus.describeUnverifiedEnd(end, !isReady);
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
                || recomputations.stream().anyMatch(ArtifactRoutes::hasFailedTwice)
                || recomputations.stream()
                        .map(RunViews.createRunDescriber(cluster, state))
                        .anyMatch(ArtifactRoutes::lacksResources)) {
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
        recomputation.ifPresent(ArtifactRoutes::checkNotFailed);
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
