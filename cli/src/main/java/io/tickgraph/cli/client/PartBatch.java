package io.tickgraph.cli.client;

import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.results.OutputParts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Output parts that are downloaded together, and that hold all the required output of their ticks. */
final class PartBatch implements AutoCloseable {
    private static final long MIN_BATCH_BYTES = 8L << 20;

    private final DownloadDirectory directory;
    private final OutputParts content;

    /** Throws {@link MissingBlobException} if a part has no live holder. */
    PartBatch(RunSource source, List<Artifacts.OutputPart> parts, Path parentDirectory, TransferListener listener)
            throws IOException {
        directory = new DownloadDirectory(source, parentDirectory, listener);
        try {
            directory.downloadBlobs(
                    parts.stream().map(Artifacts.OutputPart::blob).toList());
            content = new OutputParts(parts.stream()
                    .map(part ->
                            new OutputParts.Part(directory.getPath(part.blob()), part.tableName(), part.lastTick()))
                    .toList());
        } catch (IOException | RuntimeException exception) {
            directory.close();
            throw exception;
        }
    }

    /** Splits {@code parts} into batches of ascending, disjoint tick ranges. */
    static List<List<Artifacts.OutputPart>> groupParts(List<Artifacts.OutputPart> parts) {
        var batches = new ArrayList<List<Artifacts.OutputPart>>();
        long batchBytes = MIN_BATCH_BYTES;
        int lastTick = -1;
        for (Artifacts.OutputPart part : parts.stream()
                .sorted(Comparator.comparingInt(Artifacts.OutputPart::firstTick))
                .toList()) {
            if (batchBytes >= MIN_BATCH_BYTES && part.firstTick() > lastTick) {
                batches.add(new ArrayList<>());
                batchBytes = 0;
            }
            batches.getLast().add(part);
            batchBytes += part.blob().sizeBytes();
            lastTick = Math.max(lastTick, part.lastTick());
        }
        return batches;
    }

    static long sumBytes(List<Artifacts.OutputPart> parts) {
        return parts.stream().mapToLong(part -> part.blob().sizeBytes()).sum();
    }

    OutputParts getContent() {
        return content;
    }

    @Override
    public void close() throws IOException {
        content.close();
        directory.close();
    }
}
