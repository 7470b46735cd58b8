package io.tickgraph.cli.client;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.ArchivedRun;
import io.tickgraph.protocol.state.HistoryFile;
import io.tickgraph.protocol.state.OutputCoverage;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.server.api.CommittedTick;
import io.tickgraph.server.api.OutputStatus;
import io.tickgraph.server.api.RunInputs;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.SnapshotStatus;
import io.tickgraph.server.api.VerificationStatus;
import io.tickgraph.server.archive.Archive;
import io.tickgraph.server.archive.DamagedArchiveException;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.server.http.RunViews;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** Reads the run in an archive, without a cluster. Methods ignore their {@code runId}. */
public final class ArchiveSource implements RunSource {
    private static final int STREAM_COUNT = 8;

    private final Archive archive;
    private final RunRecord run;
    private final GraphManifest graph;

    /** A reader asks for several pages of ticks per segment. */
    private volatile @Nullable DecodedSegment recentSegment;

    /** Is read first, because the next update of the archive may replace it. */
    private final Optional<DecodedSegment> finalSegment;

    private record DecodedSegment(BlobRef blob, HistoryFile content) {}

    public ArchiveSource(ArchiveUrl url) throws IOException {
        archive = Archive.openLatest(url);
        ArchivedRun.Inputs inputs = archive.readInputs();
        run = archive.run().createRecord(inputs.spec());
        graph = GraphManifest.parseJson(inputs.graph().manifestJson());
        finalSegment = run.getHistory().findLastSegment().map(segment -> decodeSegment(segment.blob()));
    }

    public ArchiveUrl getUrl() {
        return archive.url();
    }

    /** Returns the id that the run had in its cluster. */
    public long getRunId() {
        return run.id();
    }

    /** Throws if the run has a model jar, unless the user has allowed its execution. */
    public void checkJarAllowed(boolean executesJar, String purpose) {
        if (!executesJar && !run.getSpec().listModelJars().isEmpty()) {
            throw new InvalidInputException(purpose + " executes the model jar in " + getUrl()
                    + " on this machine, with your permissions. Pass --execute-jar to allow that");
        }
    }

    /** Throws unless the archive has {@code tick}. */
    public boolean hasSnapshot(int tick) {
        if (tick < 0 || tick > run.getCommittedTick()) {
            throw new InvalidInputException("tick=" + tick + " is not in " + getUrl() + ", which has "
                    + (run.getCommittedTick() < 0 ? "no tick" : "the ticks 0.." + run.getCommittedTick()));
        }
        return run.artifacts().findSnapshot(tick).isPresent();
    }

    /** Reads every file of the archive, and throws if one has the wrong hash. */
    public void checkFiles(TransferListener listener) throws IOException {
        // The files that were uploaded last come first, since an update replaces those soonest.
        List<BlobRef> blobs = archive.run().generationsByFile().entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
        readBlobs(blobs.reversed(), listener, _ -> OutputStream.nullOutputStream());
    }

    @Override
    public RunStatus getRun(long runId) {
        return RunViews.describeRun(run);
    }

    @Override
    public RunInputs getInputs(long runId) {
        return RunViews.describeInputs(run);
    }

    @Override
    public GraphManifest getCachedManifest(String graphId) {
        return graph;
    }

    @Override
    public byte[] getResultSchema(long runId, int tick) {
        throw new InvalidInputException("an archive has no coordinator");
    }

    @Override
    public List<CommittedTick> getTicks(long runId, int fromTick, int toTick) {
        return run.getHistory()
                .streamRange(fromTick, toTick, segment -> readSegment(segment.blob()))
                .map(RunViews.createTickDescriber(run.getSpec(), new ShardedEngine()))
                .toList();
    }

    private HistoryFile readSegment(BlobRef blob) {
        DecodedSegment segment = Stream.concat(finalSegment.stream(), Stream.ofNullable(recentSegment))
                .filter(decoded -> decoded.blob().equals(blob))
                .findFirst()
                .orElseGet(() -> decodeSegment(blob));
        recentSegment = segment;
        return segment.content();
    }

    private DecodedSegment decodeSegment(BlobRef blob) {
        return new DecodedSegment(blob, HistoryFile.decode(Uncheck.apply(archive::readBlob, blob)));
    }

    @Override
    public VerificationStatus requestVerification(long runId, int tick) {
        return new VerificationStatus(run.getCommittedTick(), "");
    }

    /** The archive must have the snapshot; see {@link #hasSnapshot}. */
    @Override
    public SnapshotStatus requestSnapshot(long runId, int tick) {
        ArchivedRun.Snapshot snapshot = archive.run().listSnapshots().stream()
                .filter(other -> other.getTick() == tick)
                .findFirst()
                .orElseThrow();
        return new SnapshotStatus(tick, true, tick, "", snapshot.shards());
    }

    @Override
    public OutputStatus getOutputs(long runId) {
        String warning = OutputCoverage.findUnverifiedEnd(run)
                .map(end -> OutputStatus.describeUnverifiedEnd(end, false))
                .orElse("");
        return new OutputStatus(
                true, warning, archive.run().outputTick(), run.artifacts().outputParts());
    }

    @Override
    public void downloadBlobs(List<BlobRef> blobRefs, Path directory, TransferListener listener) throws IOException {
        readBlobs(Set.copyOf(blobRefs), listener, blob -> Files.newOutputStream(directory.resolve(blob.sha256())));
    }

    @Override
    public byte[] downloadModelJar(RunInputs.Segment segment) throws IOException {
        return segment.modelJar() == null ? new byte[0] : archive.readBlob(segment.modelJar());
    }

    private void readBlobs(
            Collection<BlobRef> blobs, TransferListener listener, IOFunction<BlobRef, OutputStream> openTarget)
            throws IOException {
        var pendingBlobs = new ConcurrentLinkedQueue<>(blobs);
        var progress = new BlobTransfers.TransferProgress(
                blobs.stream().mapToLong(BlobRef::sizeBytes).sum(), listener);
        BlobTransfers.runConcurrently(Math.min(STREAM_COUNT, blobs.size()), streamIndex -> () -> {
            for (BlobRef blob = pendingBlobs.poll(); blob != null; blob = pendingBlobs.poll()) {
                try (InputStream content = archive.openBlob(blob);
                        OutputStream target = openTarget.apply(blob)) {
                    progress.addBytes(content.transferTo(target));
                } catch (DamagedArchiveException exception) {
                    if (archive.isLatest()) {
                        throw exception;
                    }
                    throw new IOException(
                            "The run has updated " + getUrl() + " while it was being read. Repeat the command",
                            exception);
                }
            }
            return streamIndex;
        });
    }
}
