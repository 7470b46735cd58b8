package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Residency;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.ScenarioFile;
import io.tickgraph.protocol.state.SnapshotManifest;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.storage.BlobRef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** On the leader, makes resident what an admitted run needs to start; see {@link Residency}. */
final class RunLoader {
    private static final int MAX_CONCURRENT_READ_COUNT = 4;

    /** A run with a scenario above {@link #SMALL_SCENARIO_BYTES} waits while the records of the live runs exceed this. */
    private static final long MAX_LIVE_RECORD_BYTES = 96L << 20;

    private static final long SMALL_SCENARIO_BYTES = 1 << 20;

    private final RunServices services;
    private final LogBlobs blobs;

    /** The runs with a read or a proposal in progress. */
    private final Set<Long> busyRunIds = new HashSet<>();

    private final Map<Long, Long> blockedSinceNanosByRun = new HashMap<>();

    RunLoader(RunServices services, LogBlobs blobs) {
        this.services = services;
        this.blobs = blobs;
    }

    void loadRuns(ClusterState state) {
        List<RunRecord> runs = state.getLiveRuns().stream()
                .filter(run -> !Residency.isLoaded(run))
                .toList();
        blockedSinceNanosByRun
                .keySet()
                .retainAll(runs.stream().map(RunRecord::id).collect(Collectors.toSet()));
        for (RunRecord run : runs) {
            if (busyRunIds.size() < MAX_CONCURRENT_READ_COUNT && !busyRunIds.contains(run.id())) {
                Residency.findUnloadedScenario(run)
                        .ifPresentOrElse(file -> loadScenario(state, run, file), () -> loadSnapshot(state, run));
            }
        }
    }

    /** A recomputation does not wait for room, since a live run may be waiting for it, and neither does a partly loaded run. */
    private void loadScenario(ClusterState state, RunRecord run, ScenarioFile.Reference file) {
        if (!blobs.containsBlob(file.blob())) {
            reportStall(
                    run,
                    Stall.Resource.INPUT,
                    "The leader cannot obtain the run's scenario file sha256="
                            + file.blob().sha256()
                            + ". Restart a process that has it, or free disk space on the coordinators.");
        } else if (file.contentBytes() > SMALL_SCENARIO_BYTES
                && !run.isInternal()
                && !run.getSpec().isResident()
                && state.getLiveRuns().stream()
                                .mapToLong(RunRecord::estimateSizeBytes)
                                .sum()
                        > MAX_LIVE_RECORD_BYTES) {
            reportStall(
                    run,
                    Stall.Resource.COMMIT_LOG,
                    "The records of the started runs take over " + (MAX_LIVE_RECORD_BYTES >> 20)
                            + " MiB of the commit log. This run's scenario is loaded when one of them ends.");
        } else {
            loadBlob(
                    run,
                    file.blob(),
                    content -> new Command.LoadScenario(run.id(), file.blob(), ScenarioFile.decode(content)));
        }
    }

    /** Without the manifest, the run recovers as if its shards had no replica. */
    private void loadSnapshot(ClusterState state, RunRecord run) {
        int tick = run.getCommittedTick();
        Optional<BlobRef> manifest = run.artifacts()
                .findSnapshot(tick)
                .flatMap(snapshot -> snapshot.getFiles().manifest());
        if (manifest.filter(blobs::containsBlob).isPresent()) {
            loadBlob(
                    run,
                    manifest.get(),
                    content -> new Command.LoadSnapshot(run.id(), manifest.get(), SnapshotManifest.decode(content)));
            return;
        }
        reportStall(
                run,
                Stall.Resource.REPLICA,
                "The leader cannot obtain the manifest of the snapshot at tick " + tick
                        + ". The run starts when a holder returns, or when the state has been recomputed.");
        if (getBlockedNanos(run) > services.environment().getSettings().run().recomputeDelayNanos()
                && state.getRecomputations(run.id()).stream()
                        .noneMatch(other -> other.submission().hasGoal(Submission.Goal.RECOVERY))) {
            var purpose = new Submission.Recomputation(run.id(), Submission.Goal.RECOVERY, 0);
            proposeCommand(
                    run,
                    new Command.Recompute(purpose, tick)
                            .skipMissingSnapshots(
                                    run,
                                    services.isSnapshotMissing()
                                            .or(snapshot -> snapshot.getFiles()
                                                    .findRequiredManifest()
                                                    .filter(blob -> !blobs.containsBlob(blob))
                                                    .isPresent())));
        }
    }

    private void loadBlob(RunRecord run, BlobRef blob, Function<byte[], Command> createCommand) {
        busyRunIds.add(run.id());
        blobs.readBlob(
                blob,
                createCommand,
                result -> result.ifPresentOrElse(
                        command -> proposeCommand(run, command), () -> busyRunIds.remove(run.id())));
    }

    private void reportStall(RunRecord run, Stall.Resource resource, String reason) {
        var stall = new Stall(resource, reason);
        if (getBlockedNanos(run) > services.environment().getSettings().run().stallDelayNanos()
                && !run.lifecycle().isSuspended()
                && !run.lifecycle().stall().equals(Optional.of(stall))) {
            proposeCommand(run, new Command.SetLoadStall(run.id(), stall));
        }
    }

    private long getBlockedNanos(RunRecord run) {
        long nowNanos = services.environment().getNanos();
        return nowNanos - blockedSinceNanosByRun.computeIfAbsent(run.id(), _ -> nowNanos);
    }

    private void proposeCommand(RunRecord run, Command command) {
        busyRunIds.add(run.id());
        services.commitLog().propose(command, _ -> busyRunIds.remove(run.id()));
    }
}
