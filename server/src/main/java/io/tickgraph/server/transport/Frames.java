package io.tickgraph.server.transport;

import io.tickgraph.protocol.Message.Priority;

/**
 * The frame format. A frame is an 8-bit type, a 24-bit payload length, the CRC32C of the payload XOR those 32 bits, and
 * the payload. A message is one or more frames of its priority; frames of different priorities interleave.
 */
final class Frames {
    static final int HEADER_BYTES = 8;
    static final int MAX_PAYLOAD_BYTES = 64 << 10;
    static final long MAX_MESSAGE_BYTES = (1L << 30) + (1 << 20);
    static final int PRIORITY_COUNT = Priority.values().length;
    /** The type of a message's frame is the index of its priority, plus this bit on the last frame. */
    static final int LAST_FLAG = 0x10;
    /** The type of the empty frame that announces the connection that its sender uses; see {@link Peer}. */
    static final int SELECT_TYPE = 0x20;

    private Frames() {}

    static long encodeHeader(int type, int payloadBytes, long checksum) {
        int descriptor = (type << 24) | payloadBytes;
        return ((long) descriptor << 32) | Integer.toUnsignedLong(descriptor ^ (int) checksum);
    }

    static int getType(long header) {
        return (int) (header >>> 56);
    }

    static int getPayloadBytes(long header) {
        return (int) (header >>> 32) & 0xFFFFFF;
    }
}
