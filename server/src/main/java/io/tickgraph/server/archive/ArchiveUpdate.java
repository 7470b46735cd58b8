package io.tickgraph.server.archive;

import io.tickgraph.protocol.state.ArchivedRun;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.HistoryFile;
import io.tickgraph.protocol.state.OutputCoverage;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.SnapshotManifest;
import io.tickgraph.protocol.state.TickHistory;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One attempt to bring an archive up to date with its run. */
final class ArchiveUpdate {
    private static final long MAX_SEGMENT_BYTES = 4 << 20;

    /** A smaller last segment is replaced by one with the new ticks, so that short intervals do not create many files. */
    private static final long MIN_SEGMENT_FILE_BYTES = 64 << 10;

    private final ArchiveCluster cluster;
    private final TransferChannel channel;
    private final ArchiveUrl url;
    private final Generation generation;

    ArchiveUpdate(ArchiveCluster cluster, TransferChannel channel, ArchiveUrl url, RunRecord run) throws IOException {
        this.cluster = cluster;
        this.channel = channel;
        this.url = url;
        generation = new Generation(url, url.openStore());
        generation.findPrevious().ifPresent(archive -> archive.checkWriter(run));
        generation.createDirectories();
    }

    /** Writes the graph, the jars and the scenarios, which may take so long that the caller then reads a newer state. */
    BlobRef writeInputs(RunRecord run, GraphRecord graph) throws IOException {
        uploadBlobs(Stream.concat(graph.listBlobs().stream(), run.getSpec().listModelJars().stream())
                .toList());
        BlobRef inputs = findPreviousRun()
                .filter(previous -> previous.identity().equals(new ArchivedRun.Identity(run)))
                .map(ArchivedRun::inputs)
                .filter(generation::containsBlob)
                .orElse(null);
        return inputs != null
                ? inputs
                : generation.writeBlob(
                        new ArchivedRun.Inputs(graph, cluster.loadLineage(run).getSpec()).encode());
    }

    /** Returns the archive's new content, or no value if another writer has changed it first. */
    Optional<ArchivedRun> writeRun(RunRecord run, GraphRecord graph, BlobRef inputs) throws IOException {
        int tick = ArchivedRun.findArchivableTick(run);
        checkTick(run, tick);
        // The snapshots come first, because the run soon drops an automatic one.
        List<ArchivedRun.Snapshot> snapshots = writeSnapshots(run, tick);
        uploadBlobs(run.artifacts().truncateAfter(tick).outputParts().stream()
                .map(Artifacts.OutputPart::blob)
                .toList());
        ArchivedRun content = ArchivedRun.create(
                run, graph, inputs, writeHistory(run, tick), snapshots, generation::getFileGeneration);
        return generation.publishRun(content) ? Optional.of(content) : Optional.empty();
    }

    private void checkTick(RunRecord run, int tick) throws IOException {
        if (OutputCoverage.findDefect(run).isPresent()) {
            throw new IOException("The run's output files are being recomputed");
        }
        if (run.lifecycle().isSuspect(tick + 1)) {
            return; // Suspect ticks must leave the archive.
        }
        if (tick < run.getSpec().getForkTick()) {
            throw new IOException("The fork's inherited ticks from " + (tick + 1) + " on await their second execution");
        }
        int archivedTick = findPreviousRun().map(ArchivedRun::getTick).orElse(-1);
        if (tick < archivedTick) {
            throw new IOException(
                    url + " already holds tick " + archivedTick + ", but the run has verified only tick " + tick);
        }
    }

    private Optional<ArchivedRun> findPreviousRun() {
        return generation.findPrevious().map(Archive::run);
    }

    private void uploadBlobs(List<BlobRef> blobs) throws IOException {
        new TransferJob(cluster, channel, url, true, generation::getNewFileName)
                .transferBlobs(
                        blobs.stream()
                                .filter(blob -> !generation.containsBlob(blob))
                                .toList(),
                        generation::recordUpload);
    }

    /** Keeps the latest snapshot that can be read, and those of {@code snapshot_ticks} and of the fork's tick. */
    private List<ArchivedRun.Snapshot> writeSnapshots(RunRecord run, int lastTick) throws IOException {
        var archivedByTick = new HashMap<Integer, ArchivedRun.Snapshot>();
        findPreviousRun().stream()
                .flatMap(previous -> previous.listSnapshots().stream())
                .filter(snapshot -> snapshot.listFiles().stream().allMatch(generation::containsBlob))
                .forEach(snapshot -> archivedByTick.put(snapshot.getTick(), snapshot));
        var ticks = new TreeSet<>(archivedByTick.keySet());
        run.artifacts().snapshots().forEach(snapshot -> ticks.add(snapshot.getTick()));
        var snapshots = new ArrayList<ArchivedRun.Snapshot>();
        for (int tick : ticks.headSet(lastTick, true).descendingSet()) {
            if (snapshots.isEmpty()
                    || tick == run.getSpec().getForkTick()
                    || run.getSpec().snapshotTicks().contains(tick)) {
                ArchivedRun.Snapshot archived = archivedByTick.get(tick);
                (archived != null
                                ? Optional.of(archived)
                                : writeSnapshot(
                                        run, run.artifacts().findSnapshot(tick).orElseThrow()))
                        .ifPresent(snapshots::add);
            }
        }
        return snapshots.reversed();
    }

    /** Returns no value if the snapshot is lost. Only the last update of an archive waits for the holders of a requested one. */
    private Optional<ArchivedRun.Snapshot> writeSnapshot(RunRecord run, Artifacts.Snapshot snapshot)
            throws IOException {
        boolean awaitsHolders = run.lifecycle().isRetired() && !snapshot.isAutomatic(run.getSpec());
        if (!awaitsHolders && cluster.<Boolean>queryService(service -> service.isSnapshotMissing(snapshot))) {
            return Optional.empty();
        }
        Artifacts.Snapshot resident = snapshot.getFiles()
                .findRequiredManifest()
                .map(manifest -> snapshot.loadManifest(SnapshotManifest.decode(cluster.readBlob(manifest))))
                .orElse(snapshot);
        try {
            uploadBlobs(resident.residentShards());
        } catch (TransferJob.NoWorkerException lostSnapshot) {
            return Optional.empty();
        }
        var manifest = new SnapshotManifest(RunSpec.UNKNOWN_RUN_ID, 0, resident.frontier(), resident.residentShards());
        return Optional.of(new ArchivedRun.Snapshot(manifest, generation.writeBlob(manifest.encode())));
    }

    /** The segments have no run id, so that they stay valid in every cluster. */
    private TickHistory writeHistory(RunRecord run, int lastTick) throws IOException {
        var segments = findPreviousRun().stream()
                .flatMap(previous -> previous.progress().history().storedSegments().stream())
                .takeWhile(segment -> segment.lastTick() <= lastTick && generation.containsBlob(segment.blob()))
                .collect(Collectors.toCollection(ArrayList::new));
        if (!segments.isEmpty()
                && segments.getLast().lastTick() < lastTick
                && segments.getLast().blob().sizeBytes() < MIN_SEGMENT_FILE_BYTES) {
            segments.removeLast();
        }
        Iterator<TickSummary> summaries = run.getHistory()
                .streamRange(
                        segments.isEmpty() ? 0 : segments.getLast().lastTick() + 1,
                        lastTick,
                        segment -> HistoryFile.decode(cluster.readBlob(segment.blob())))
                .iterator();
        var ticks = new ArrayList<TickSummary>();
        while (summaries.hasNext()) {
            TickSummary summary = summaries.next();
            ticks.add(summary);
            if (summary.tick() == run.getSpec().limitToScenario(summary.tick(), lastTick)
                    || ticks.size() * summary.estimateSizeBytes() >= MAX_SEGMENT_BYTES) {
                BlobRef blob = generation.writeBlob(HistoryFile.encodeTicks(RunSpec.UNKNOWN_RUN_ID, ticks));
                segments.add(new TickHistory.Segment(RunSpec.UNKNOWN_RUN_ID, blob, summary.tick()));
                ticks.clear();
            }
        }
        return new TickHistory(List.of(), List.of(), segments);
    }
}
