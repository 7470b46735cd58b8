package io.tickgraph.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Unbuffered stream views of a {@link DiskFile}. Closing a view leaves the file open. */
public final class DiskStreams {
    private DiskStreams() {}

    public static InputStream openInput(DiskFile file) throws IOException {
        long sizeBytes = file.getSizeBytes();
        return new InputStream() {
            private long position;

            @Override
            public int read() throws IOException {
                var single = new byte[1];
                return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                if (position == sizeBytes && length > 0) {
                    return -1;
                }
                int count = (int) Math.min(length, sizeBytes - position);
                file.read(position, ByteBuffer.wrap(target, offset, count));
                position += count;
                return count;
            }
        };
    }
}
