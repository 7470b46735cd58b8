package io.tickgraph.results;

import io.tickgraph.scenario.OutputFormat;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.Uncheck;

/** One file of a {@link TableWriter}. Its blocks are encoded in parallel, then hashed and written in order. */
final class EncodedFile implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 << 10;

    /** Writing back in the background leaves little for the final fsync. */
    private static final long SYNC_INTERVAL_BYTES = 64L << 20;

    private final PendingFile file;
    private final FileChannel channel;
    private final MessageDigest digest = DigestUtils.getSha256Digest();
    private final OutputStream output;
    private final BlockEncoder encoder;
    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
    private volatile boolean hasFailed;

    // Used by one write at a time.
    private CompletableFuture<Void> lastSync = CompletableFuture.completedFuture(null);
    private long syncedBytes;

    EncodedFile(Path path, OutputFormat format, List<ColumnFormat> columns) throws IOException {
        file = new PendingFile(path);
        channel = FileChannel.open(
                file.getPartialPath(),
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.WRITE);
        output = new BufferedOutputStream(
                new DigestOutputStream(Channels.newOutputStream(channel), digest), BUFFER_BYTES);
        encoder = BlockEncoder.create(format, columns, output);
    }

    /** Returns the write of this block, which fails if an earlier one has. */
    CompletableFuture<Void> appendBlock(long[] values, int valueCount) {
        lastWrite = lastWrite.thenAcceptBothAsync(
                ResultTasks.startTask(() -> encoder.encodeBlock(values, valueCount)),
                (_, write) -> Uncheck.run(() -> writeBlock(write)),
                ResultTasks.IO_EXECUTOR);
        var _ = lastWrite.exceptionally(_ -> {
            hasFailed = true;
            return null;
        });
        return lastWrite;
    }

    void checkNotFailed() throws IOException {
        if (hasFailed) {
            awaitBlocks();
        }
    }

    void awaitBlocks() throws IOException {
        ResultTasks.awaitResult(lastWrite);
    }

    /** Returns the file's SHA-256. */
    String commitFile() throws IOException {
        awaitBlocks();
        encoder.writeFooter();
        output.flush();
        ResultTasks.awaitResult(lastSync);
        channel.close();
        file.commitFile();
        return HexFormat.of().formatHex(digest.digest());
    }

    /** Deletes the file unless it was committed. */
    @Override
    public void close() throws IOException {
        try (file;
                channel) {
            ResultTasks.awaitEnd(lastWrite);
        }
    }

    private void writeBlock(IORunnable write) throws IOException {
        write.run();
        if (lastSync.isDone() && channel.position() - syncedBytes >= SYNC_INTERVAL_BYTES) {
            ResultTasks.awaitResult(lastSync); // The kernel reports a failed write-back only once.
            syncedBytes = channel.position();
            lastSync = ResultTasks.startBlockingTask(() -> channel.force(false));
        }
    }
}
