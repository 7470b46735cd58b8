package io.tickgraph.storage;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads a base capture in step with a newer one. A capture is a sequence of frames: an 8-byte header that ends with the
 * size of the content. Frames are paired by index, so one that changes its size does not shift the others.
 */
final class BaseCursor {
    static final int FRAME_HEADER_BYTES = 8;
    static final int MAX_WINDOW_BYTES = 128 << 10;

    private final DataInputStream base;
    private int remainingBaseBytes;
    private int remainingFrameBytes;

    BaseCursor(InputStream base) {
        this.base = new DataInputStream(base);
    }

    boolean isAtFrameHeader() {
        return remainingFrameBytes == 0;
    }

    /** Returns the size of the next part of the newer capture: a frame header, or a window of a frame's content. */
    int getNextSizeBytes() {
        return isAtFrameHeader() ? FRAME_HEADER_BYTES : Math.min(MAX_WINDOW_BYTES, remainingFrameBytes);
    }

    /** Pairs the newer capture's frame, whose header starts {@code frameHeader}, with the base's next frame. */
    void startFrame(byte[] frameHeader) throws IOException {
        base.skipNBytes(remainingBaseBytes);
        byte[] baseHeader = base.readNBytes(FRAME_HEADER_BYTES);
        remainingBaseBytes = baseHeader.length == FRAME_HEADER_BYTES ? parseContentBytes(baseHeader) : 0;
        remainingFrameBytes = parseContentBytes(frameHeader);
    }

    /** Reads the base's bytes of the next window, which are zero past the end of its frame. */
    void readWindow(byte[] window) throws IOException {
        int sizeBytes = getNextSizeBytes();
        int baseBytes = Math.min(sizeBytes, remainingBaseBytes);
        base.readFully(window, 0, baseBytes);
        Arrays.fill(window, baseBytes, sizeBytes, (byte) 0);
        remainingBaseBytes -= baseBytes;
        remainingFrameBytes -= sizeBytes;
    }

    private static int parseContentBytes(byte[] frameHeader) throws IOException {
        int sizeBytes = ByteBuffer.wrap(frameHeader).getInt(Integer.BYTES);
        if (sizeBytes < 0) {
            throw new IOException("A frame of a state capture has the invalid sizeBytes=" + sizeBytes);
        }
        return sizeBytes;
    }
}
