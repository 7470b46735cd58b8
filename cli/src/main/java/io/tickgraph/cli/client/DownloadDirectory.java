package io.tickgraph.cli.client;

import io.tickgraph.storage.BlobRef;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;

/** Downloaded blobs in a temporary directory. It lies beside the output, since {@code /tmp} is often small. */
final class DownloadDirectory implements AutoCloseable {
    private static final int READ_BUFFER_BYTES = 64 << 10;

    private final RunSource source;
    private final TransferListener listener;
    private final Path directory;
    private final Thread shutdownHook;

    DownloadDirectory(RunSource source, Path parentDirectory, TransferListener listener) throws IOException {
        this.source = source;
        this.listener = listener;
        directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), ".download-");
        shutdownHook = new Thread(() -> FileUtils.deleteQuietly(directory.toFile()), "delete-downloads");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Throws {@link MissingBlobException} if a blob has no live holder. */
    void downloadBlobs(List<BlobRef> blobs) throws IOException {
        source.downloadBlobs(blobs, directory, listener);
    }

    /** Returns false if a blob has no live holder. */
    boolean tryDownload(List<BlobRef> blobs) throws IOException {
        try {
            downloadBlobs(blobs);
            return true;
        } catch (MissingBlobException exception) {
            return false;
        }
    }

    Path getPath(BlobRef blob) {
        return directory.resolve(blob.sha256());
    }

    InputStream openBlob(BlobRef blob) throws IOException {
        return new BufferedInputStream(Files.newInputStream(getPath(blob)), READ_BUFFER_BYTES);
    }

    @Override
    public void close() throws IOException {
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException shutdownInProgress) {
            return;
        }
        PathUtils.deleteDirectory(directory);
    }
}
