package io.tickgraph.server.archive;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.state.ArchivedRun;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.TickHistory;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Copies the files of an archive to the workers, which check every hash. One thread executes it, and any reads its progress. */
public final class Restoration {
    private final ArchiveCluster cluster;
    private final TransferChannel channel;
    private final Set<BlobRef> copiedBlobs = new HashSet<>();
    private final AtomicLong copiedBytes = new AtomicLong();
    private volatile long totalBytes;

    /** An archive whose blobs are replicated in the cluster. */
    public record Result(Archive archive, ArchivedRun.Inputs inputs) {}

    public Restoration(ArchiveCluster cluster, TransferChannel channel) {
        this.cluster = cluster;
        this.channel = channel;
    }

    public long getCopiedBytes() {
        return copiedBytes.get();
    }

    public long getTotalBytes() {
        return totalBytes;
    }

    /**
     * Continues with a later generation if the archived run is still writing, and has deleted a file.
     *
     * @param checkInputs throws to refuse the archive before any file is copied
     */
    public Result copyArchive(ArchiveUrl url, Consumer<ArchivedRun.Inputs> checkInputs) throws IOException {
        while (true) {
            Archive archive = Archive.openLatest(url);
            try {
                return new Result(archive, copyFiles(archive, checkInputs));
            } catch (InvalidInputException refusal) {
                if (archive.isLatest()) {
                    throw refusal;
                }
            }
        }
    }

    private ArchivedRun.Inputs copyFiles(Archive archive, Consumer<ArchivedRun.Inputs> checkInputs) throws IOException {
        ArchivedRun run = archive.run();
        ArchivedRun.Inputs inputs = archive.readInputs();
        checkInputs.accept(inputs);
        // The files that a later generation replaces come first.
        List<List<BlobRef>> groups = new ArrayList<>();
        groups.add(Stream.concat(
                        run.progress().history().storedSegments().stream().map(TickHistory.Segment::blob),
                        run.shardsByManifest().keySet().stream())
                .toList());
        run.listSnapshots().reversed().forEach(snapshot -> groups.add(snapshot.shards()));
        groups.add(run.artifacts().outputParts().stream()
                .map(Artifacts.OutputPart::blob)
                .toList());
        groups.add(inputs.spec().listModelJars());
        groups.add(inputs.graph().listBlobs());
        groups.removeIf(List::isEmpty);
        List<BlobRef> blobs = groups.stream()
                .flatMap(List::stream)
                .distinct()
                .filter(blob -> !copiedBlobs.contains(blob))
                .toList();
        totalBytes =
                copiedBytes.get() + blobs.stream().mapToLong(BlobRef::sizeBytes).sum();
        new TransferJob(cluster, channel, archive.url(), false, archive::getFileName).transferBlobs(blobs, blob -> {
            copiedBlobs.add(blob);
            copiedBytes.addAndGet(blob.sizeBytes());
        });
        groups.forEach(cluster::replicateBlobs);
        return inputs;
    }
}
