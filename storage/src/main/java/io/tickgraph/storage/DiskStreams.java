package io.tickgraph.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Unbuffered stream views of files. Closing a view leaves the file open. */
public final class DiskStreams {
    private DiskStreams() {}

    private interface RangeReader {
        void readBytes(long offset, ByteBuffer target) throws IOException;
    }

    public static OutputStream openOutput(DiskFile file) {
        return new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] source, int offset, int length) throws IOException {
                file.appendBytes(ByteBuffer.wrap(source, offset, length));
            }
        };
    }

    public static InputStream openInput(DiskFile file) throws IOException {
        return openInput(file, 0);
    }

    static InputStream openInput(DiskFile file, long startOffset) throws IOException {
        return createInput(
                (offset, target) -> file.readBytes(startOffset + offset, target), file.getSizeBytes() - startOffset);
    }

    public static InputStream openInput(MappedFile file) {
        return openInput(file.getSegment());
    }

    public static InputStream openInput(MemorySegment segment) {
        return createInput(
                (offset, target) ->
                        MemorySegment.copy(segment, offset, MemorySegment.ofBuffer(target), 0, target.remaining()),
                segment.byteSize());
    }

    private static InputStream createInput(RangeReader file, long sizeBytes) {
        return new InputStream() {
            private long position;

            @Override
            public int read() throws IOException {
                var singleByte = new byte[1];
                return read(singleByte, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(singleByte[0]);
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                if (position == sizeBytes && length > 0) {
                    return -1;
                }
                int readBytes = (int) Math.min(length, sizeBytes - position);
                file.readBytes(position, ByteBuffer.wrap(target, offset, readBytes));
                position += readBytes;
                return readBytes;
            }
        };
    }
}
