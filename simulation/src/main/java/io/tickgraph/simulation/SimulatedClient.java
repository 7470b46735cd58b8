package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.OutputCoverage;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.storage.BlobFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;

/** A user who uploads the graph, submits a run and perhaps a fork and an export, and repeats each step until it is done. */
final class SimulatedClient {
    private static final String RUN_REQUEST = "run";
    private static final String FORK_REQUEST = "fork";

    /** One element for each time that a disk was lost or damaged. */
    final List<Host> diskLosses = new ArrayList<>();

    boolean pausesRun;
    boolean submitsRun = true;

    private final SimulatedCluster cluster;
    private final World world;
    private final Workload workload;
    private final int forkTick;
    private final int exportTick;
    private final int uploadMachineCount;
    private final int uploadWorkerCount;

    /** Whether the fork and the export are requested only once the run's history has left the commit log. */
    private final boolean waitsForStoredHistory;

    private long checkedSequence = -1;
    private boolean isFinished;
    private boolean hasJoinedWorkerFailedToWrite;

    /** A negative tick omits the fork or the export. */
    SimulatedClient(SimulatedCluster cluster, int forkTick, int exportTick) {
        this.cluster = cluster;
        this.forkTick = forkTick;
        this.exportTick = exportTick;
        world = cluster.world;
        workload = cluster.workload;
        uploadMachineCount = countWorkerMachines();
        uploadWorkerCount = cluster.workers.size();
        waitsForStoredHistory = Math.max(forkTick, exportTick) % 4 == 1;
    }

    void start() {
        world.queue.schedule(400 * MILLISECOND_NANOS, () -> {
            hasJoinedWorkerFailedToWrite |= cluster.workers.stream()
                    .skip(uploadWorkerCount)
                    .anyMatch(host -> host.disk.isFull || host.disk.syncFailureProbability > 0);
            cluster.callCoordinator(
                    service -> service.readState(state -> state.ifPresent(current -> takeNextStep(service, current))));
            start();
        });
    }

    Optional<RunRecord> findRun() {
        return cluster.commitLog.getState().findRunByRequest(RUN_REQUEST);
    }

    boolean isFinished() {
        ClusterState state = cluster.commitLog.getState();
        if (state.sequence() != checkedSequence) {
            checkedSequence = state.sequence();
            isFinished = state.runs().size() == (forkTick < 0 ? 1 : 2)
                    && state.runs().stream()
                            .allMatch(run ->
                                    run.lifecycle().isRetired() && run.getCommittedTick() == workload.spec.finalTick())
                    && (exportTick < 0
                            || state.runs()
                                    .getFirst()
                                    .artifacts()
                                    .findSnapshot(exportTick)
                                    .isPresent());
        }
        return isFinished;
    }

    /** Checks that the output parts of every run hold each row exactly once. */
    void checkOutputs() {
        for (RunRecord run : cluster.commitLog.getState().runs()) {
            long[] hashes = hashOutputs(run.artifacts());
            world.checkInvariant(
                    Arrays.equals(hashes, workload.expectedOutputHashes),
                    () -> "Outputs: run " + run.id() + " has wrong rows in tick "
                            + Arrays.mismatch(hashes, workload.expectedOutputHashes));
            world.checkInvariant(
                    OutputCoverage.findDefect(run).isEmpty(),
                    () -> "Outputs: the parts of run " + run.id() + " do not cover " + OutputCoverage.findDefect(run));
        }
    }

    /** Returns, by tick, the hash of the rows in the output parts of {@code artifacts}. */
    long[] hashOutputs(Artifacts artifacts) {
        var hashes = new long[workload.expectedOutputHashes.length];
        for (Artifacts.OutputPart part : artifacts.outputParts()) {
            ByteBuffer content = ByteBuffer.wrap(decompressPart(part));
            while (content.hasRemaining()) {
                int tick = content.getInt(content.position() + Integer.BYTES);
                var rows = new byte
                        [content.position(content.position() + 2 * Integer.BYTES)
                                .getInt()];
                content.get(rows);
                hashes[tick] += tick <= part.lastTick() ? workload.hashRows(rows) : 0;
            }
        }
        return hashes;
    }

    private byte[] decompressPart(Artifacts.OutputPart part) {
        byte[] stored = Objects.requireNonNull(world.blobContents.get(BlobFiles.getPath(part.blob())));
        try (var input = new GZIPInputStream(new ByteArrayInputStream(stored))) {
            return input.readAllBytes();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void takeNextStep(ClusterService service, ClusterState state) {
        RunRecord run = state.findRunByRequest(RUN_REQUEST).orElse(null);
        if (state.graphs().isEmpty()) {
            uploadGraph(service, 0);
        } else if (run == null) {
            if (submitsRun && state.catalog().pages().isEmpty()) {
                submitRun(service, RUN_REQUEST, Optional.empty());
            }
        } else if (run.lifecycle().isPausedByUser() != pausesRun
                && !run.lifecycle().phase().isTerminal()) {
            service.proposeCommand(new Command.SetPaused(run.id(), pausesRun), _ -> {});
        } else if (exceedsToleratedLosses(run)
                && isGraphLost()
                && state.runs().stream()
                        .anyMatch(other -> other.lifecycle().getReason().contains("upload it again"))) {
            world.recordPath("recovery: graph uploaded again", "");
            uploadGraph(service, 0);
        } else if (!waitsForStoredHistory
                || run.progress().history().findLastSegment().isPresent()) {
            requestForkOrExport(service, state, run);
        }
    }

    private void requestForkOrExport(ClusterService service, ClusterState state, RunRecord run) {
        if (forkTick >= 0
                && run.getCommittedTick() >= forkTick
                && state.findRunByRequest(FORK_REQUEST).isEmpty()) {
            submitRun(service, FORK_REQUEST, Optional.of(new Command.ForkPoint(run.id(), forkTick)));
        } else if (exportTick >= 0
                && run.getCommittedTick() >= exportTick
                && run.artifacts()
                        .findSnapshot(exportTick)
                        .filter(snapshot -> !service.isSnapshotMissing(snapshot))
                        .isEmpty()) {
            service.proposeCommand(
                    Command.Recompute.createForSnapshot(run.id(), exportTick)
                            .skipMissingSnapshots(run, service::isSnapshotMissing),
                    _ -> {});
        }
    }

    /**
     * Two losses may destroy the graph only if it was uploaded to one worker machine, and only if one of them is a
     * coordinator's. Once the run uses a machine that has joined, that one must have a copy, unless its disk has refused writes.
     */
    private boolean exceedsToleratedLosses(RunRecord run) {
        return diskLosses.size() > 2
                || (uploadMachineCount == 1
                        && (run.submission().replicaCount() == 1 || hasJoinedWorkerFailedToWrite)
                        && diskLosses.stream().anyMatch(cluster.workers::contains)
                        && diskLosses.stream().anyMatch(cluster.coordinators::contains));
    }

    /** An upload while an intact copy exists on some disk would conceal a run that is stuck without cause. */
    private boolean isGraphLost() {
        return IntStream.range(0, workload.shardFiles.size())
                .anyMatch(shard -> cluster.getHosts().stream()
                        .noneMatch(host -> host.disk.hasFile(
                                BlobFiles.getPath(workload.graph.shards().get(shard)),
                                workload.shardFiles.get(shard))));
    }

    private void uploadGraph(ClusterService service, int shard) {
        if (shard < workload.shardFiles.size()) {
            service.getBlobNode()
                    .storeBlob(
                            output -> output.write(workload.shardFiles.get(shard)),
                            _ -> uploadGraph(service, shard + 1),
                            _ -> {});
            return;
        }
        service.getBlobCatalog().replicateBlobs(workload.graph.shards(), isReplicated -> {
            if (isReplicated) {
                service.proposeCommand(new Command.RegisterGraph(workload.graph), _ -> {});
            }
        });
    }

    private int countWorkerMachines() {
        return (int)
                cluster.workers.stream().map(host -> host.machine).distinct().count();
    }

    private void submitRun(ClusterService service, String requestId, Optional<Command.ForkPoint> forkPoint) {
        int machineCount = countWorkerMachines();
        service.proposeCommand(new Command.SubmitRun(requestId, 0, workload.spec, machineCount, forkPoint), _ -> {});
    }
}
