package io.tickgraph.server.archive;

import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.ArchivedRun;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunArchives;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.SnapshotManifest;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the leader, copies back from a run's archives what its cluster has lost: the files without a live holder, and a snapshot that
 * shortens the recovery of shards without replicas.
 */
final class ArchiveRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveRecovery.class);

    /** A blob is fetched if it is missing at two checks in a row, since its holders may just be restarting. */
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);

    /** The interval grows to this while no archive has what is missing. */
    private static final Duration MAX_CHECK_INTERVAL = Duration.ofMinutes(1);

    private final ArchiveCluster cluster;
    private final TransferChannel channel;
    private final ExecutorService threads;
    private Future<?> check = CompletableFuture.completedFuture(null);
    private long lastCheckNanos = System.nanoTime();

    /** These are used by one check at a time. */
    private Set<BlobRef> previouslyMissing = Set.of();

    private Set<BlobRef> soughtBlobs = Set.of();
    private long lastSearchNanos;

    ArchiveRecovery(ArchiveCluster cluster, TransferChannel channel, ExecutorService threads) {
        this.cluster = cluster;
        this.channel = channel;
        this.threads = threads;
    }

    void startDueRecoveries(ClusterState state) {
        if (!check.isDone() || System.nanoTime() - lastCheckNanos < CHECK_INTERVAL.toNanos()) {
            return;
        }
        lastCheckNanos = System.nanoTime();
        List<RunRecord> runs =
                state.runs().stream().filter(run -> !listUrls(run).isEmpty()).toList();
        if (!runs.isEmpty()) {
            check = threads.submit(() -> recoverRuns(state, runs));
        }
    }

    private void recoverRuns(ClusterState state, List<RunRecord> runs) {
        if (cluster.queryService(ClusterService::getWorkers).stream().noneMatch(WorkerView::isLive)) {
            return;
        }
        Set<BlobRef> lostBlobs = pollLostBlobs();
        for (RunRecord run : runs) {
            for (String url : listUrls(run)) {
                boolean needsSnapshot = run.archives()
                        .findTarget(url)
                        .flatMap(RunArchives.Target::extent)
                        .filter(extent -> shortensRecovery(state, run, extent.snapshotTick()))
                        .isPresent();
                if (needsSnapshot || !lostBlobs.isEmpty()) {
                    recoverRun(run, new ArchiveUrl(url), needsSnapshot, lostBlobs);
                }
            }
        }
    }

    /** Returns the referenced blobs to search the archives for, or none if that has recently been done in vain. */
    private Set<BlobRef> pollLostBlobs() {
        Set<BlobRef> missing = Set.copyOf(
                cluster.queryService(service -> service.getBlobCatalog().listMissingBlobs()));
        var lost = new HashSet<>(missing);
        lost.retainAll(previouslyMissing);
        previouslyMissing = missing;
        soughtBlobs = soughtBlobs.stream().filter(missing::contains).collect(Collectors.toSet());
        if (soughtBlobs.containsAll(lost) && System.nanoTime() - lastSearchNanos < MAX_CHECK_INTERVAL.toNanos()) {
            return new HashSet<>();
        }
        soughtBlobs = Set.copyOf(lost);
        lastSearchNanos = System.nanoTime();
        return lost;
    }

    private static List<String> listUrls(RunRecord run) {
        return Stream.concat(
                        run.archives().targets().stream()
                                .filter(target -> target.extent().isPresent())
                                .map(RunArchives.Target::url),
                        run.archives().source().stream().map(RunArchives.Source::url))
                .distinct()
                .toList();
    }

    private static boolean shortensRecovery(ClusterState state, RunRecord run, int snapshotTick) {
        return state.getRecomputations(run.id()).stream()
                .anyMatch(other -> other.submission().hasGoal(Submission.Goal.RECOVERY)
                        && other.getCommittedTick() < snapshotTick);
    }

    /** Removes from {@code lostBlobs} those that it has fetched. */
    private void recoverRun(RunRecord run, ArchiveUrl url, boolean needsSnapshot, Set<BlobRef> lostBlobs) {
        try {
            Archive archive = Archive.findLatest(url, url.openStore()).orElse(null);
            if (archive == null) {
                return;
            }
            List<ArchivedRun.Snapshot> snapshots = archive.run().listSnapshots();
            // A hash identifies a blob in any archive, but only the run's own archive has its snapshots.
            if (needsSnapshot
                    && !snapshots.isEmpty()
                    && archive.run().identity().equals(new ArchivedRun.Identity(run))) {
                SnapshotManifest manifest = SnapshotManifest.decode(
                        archive.readBlob(snapshots.getLast().manifest()));
                fetchBlobs(archive, manifest.shards(), lostBlobs);
                cluster.proposeCommand(new Command.AddArchivedSnapshot(
                        run.id(), new Artifacts.Snapshot(manifest.frontier(), manifest.shards())));
                LOGGER.info(
                        "runId={} recovers from the snapshot of tick={} in {}",
                        run.id(),
                        manifest.frontier().tick(),
                        url);
            }
            fetchBlobs(
                    archive,
                    archive.listFiles().stream().filter(lostBlobs::contains).toList(),
                    lostBlobs);
        } catch (IOException | RuntimeException failure) {
            LOGGER.warn(
                    "Cannot recover files of runId={} from {}: {}", run.id(), url, Failures.describeFailure(failure));
        }
    }

    private void fetchBlobs(Archive archive, List<BlobRef> blobs, Set<BlobRef> lostBlobs) throws IOException {
        if (!blobs.isEmpty()) {
            new TransferJob(cluster, channel, archive.url(), false, archive::getFileName)
                    .transferBlobs(blobs, lostBlobs::remove);
            cluster.replicateBlobs(blobs);
            LOGGER.info("Fetched {} files from {}", blobs.size(), archive.url());
        }
    }
}
