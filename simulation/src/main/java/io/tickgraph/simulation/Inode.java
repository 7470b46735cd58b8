package io.tickgraph.simulation;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The content of a simulated file in the page cache, and how much of it the disk has. */
final class Inode {
    byte[] content = new byte[0];
    int sizeBytes;
    int syncedBytes;

    /** As on Linux, a failed fsync marks its pages clean, so no later one writes them. */
    boolean hasFailedSync;

    void append(ByteBuffer source, int count) {
        if (sizeBytes + count > content.length) {
            content = Arrays.copyOf(content, 2 * (sizeBytes + count));
        }
        source.get(content, sizeBytes, count);
        sizeBytes += count;
    }

    /** Returns a durable file with the first {@code count} bytes. */
    Inode copyPrefix(int count) {
        var copy = new Inode();
        copy.content = Arrays.copyOf(content, count);
        copy.sizeBytes = count;
        copy.syncedBytes = count;
        return copy;
    }
}
