package io.tickgraph.protocol.blob;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.ThrottledLogger;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.BlobWriter;
import io.tickgraph.storage.Disk;
import java.io.IOException;
import org.slf4j.LoggerFactory;

/** The storage that receives all fetched blobs of a node. */
final class FetchStorage {
    private final Disk disk;
    private final BlobFiles files;
    private final BlobStore store;
    private final ThrottledLogger logger;

    FetchStorage(Environment environment, Disk disk, BlobFiles files, BlobStore store) {
        this.disk = disk;
        this.files = files;
        this.store = store;
        logger = new ThrottledLogger(LoggerFactory.getLogger(FetchStorage.class), environment::getNanos);
    }

    BlobStore getStore() {
        return store;
    }

    /** Creates the temporary file of {@code blob} if the disk has space for it. Blocks; not for the event loop. */
    BlobWriter createWriter(BlobRef blob) throws IOException {
        long freeBytes = disk.getFreeBytes();
        if (freeBytes < blob.sizeBytes()) {
            throw new IOException("No space left: sizeBytes=" + blob.sizeBytes() + " exceeds freeBytes=" + freeBytes);
        }
        return files.createWriter();
    }

    /** Throttled, because on a full disk every attempt of every fetch fails. */
    void logFailure(BlobRef blob, Throwable failure) {
        logger.logWarning("Cannot store blob sha256={}: {}", blob.sha256(), failure.toString());
    }
}
