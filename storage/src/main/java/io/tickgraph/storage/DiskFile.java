package io.tickgraph.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An append-only file. Reads may run concurrently with each other and with one writer. */
public interface DiskFile extends Closeable {
    /** Appends all remaining bytes of {@code source}. After a failure, any prefix of them may have been written. */
    void appendBytes(ByteBuffer source) throws IOException;

    /** Fills {@code target} from {@code offset}, or throws {@link java.io.EOFException}. */
    void readBytes(long offset, ByteBuffer target) throws IOException;

    long getSizeBytes() throws IOException;

    /** Makes the content durable. After a failure, unsynced content may be lost even if a later call succeeds. */
    void syncContent() throws IOException;
}
