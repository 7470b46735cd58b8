package io.tickgraph.storage;

import static java.nio.file.StandardOpenOption.WRITE;

import io.tickgraph.engine.memory.CLibrary;
import io.tickgraph.engine.memory.HugePageMemory;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Writes whole pages of a file with {@code O_DIRECT}, past the page cache. See journal/dense-traffic.md. */
final class DirectWriter implements Closeable {
    /** A multiple of every page size and block size, so that no page is written both directly and through the cache. */
    static final int ALIGNMENT_BYTES = 64 << 10;

    private static final int BUFFER_BYTES = 4 << 20;
    private static final ThreadLocal<ByteBuffer> BUFFERS =
            ThreadLocal.withInitial(() -> HugePageMemory.allocateSegment(Arena.ofAuto(), BUFFER_BYTES)
                    .asByteBuffer()
                    .alignedSlice(ALIGNMENT_BYTES));

    private final FileChannel channel;

    private DirectWriter(FileChannel channel) {
        this.channel = channel;
    }

    /** Returns null if {@code fileStore}, which holds the existing file at {@code path}, has no direct I/O. */
    static @Nullable DirectWriter tryOpen(Path path, FileStore fileStore) {
        try {
            // A reference to this exported JDK class causes a compiler warning that cannot be suppressed.
            var directOption = (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            return CLibrary.IS_LINUX && ALIGNMENT_BYTES % fileStore.getBlockSize() == 0
                    ? new DirectWriter(FileChannel.open(path, WRITE, directOption))
                    : null;
        } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
            return null;
        }
    }

    /**
     * Consumes {@code source} until less than {@link #ALIGNMENT_BYTES} remain, and returns the file offset after the last
     * written byte. {@code startOffset} is a multiple of {@link #ALIGNMENT_BYTES}.
     */
    long writeAligned(ByteBuffer source, long startOffset) throws IOException {
        ByteBuffer buffer = BUFFERS.get();
        long offset = startOffset;
        while (source.remaining() >= ALIGNMENT_BYTES) {
            int length = Math.min(source.remaining() & -ALIGNMENT_BYTES, buffer.capacity());
            buffer.clear().put(source.slice(source.position(), length)).flip();
            source.position(source.position() + length);
            while (buffer.hasRemaining()) {
                offset += channel.write(buffer, offset);
            }
        }
        return offset;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
