package io.tickgraph.server.transport;

/**
 * The frame format. A frame is a 3-bit type, a 29-bit argument, the CRC32C of the payload XOR those 32 bits, and the
 * payload. A message is one or more data frames, whose argument is a stream index and the payload length. The frames of
 * different streams interleave. Control frames have no payload.
 */
final class Frames {
    static final int HEADER_BYTES = 8;
    static final int MAX_PAYLOAD_BYTES = 64 << 10;
    static final long MAX_MESSAGE_BYTES = (1L << 30) + (1 << 20);
    static final int MAX_ARGUMENT = (1 << 29) - 1;

    private static final int ARGUMENT_BITS = 29;
    private static final int LENGTH_BITS = 17;
    private static final int MAX_STREAM_INDEX = MAX_ARGUMENT >> LENGTH_BITS;
    private static final Type[] TYPES = Type.values();

    enum Type {
        /** Data that its message continues after. */
        PARTIAL_DATA,
        /** The data that completes a message. */
        FINAL_DATA,
        /** Announces the connection that its sender uses; see {@link Peer}. */
        SELECT,
        /** Follows paced data. The argument is a sequence number. */
        ACKNOWLEDGEMENT_REQUEST,
        /** Answers the request with the same argument. */
        ACKNOWLEDGEMENT,
        /** Its sender's link carries several runs; see {@link Pacer}. */
        PACING_REQUEST,
        /** Discards the incomplete message of the stream whose index is the argument. */
        ABORT,
        INVALID;

        @SuppressWarnings("EnumOrdinal") // Frames are never stored, and the handshake compares protocol versions.
        private int getCode() {
            return ordinal();
        }
    }

    private Frames() {}

    static long encodeControlFrame(Type type, int argument) {
        return encodeHeader(type, argument, 0);
    }

    static long encodeDataHeader(Type type, int streamIndex, int payloadBytes, long checksum) {
        if (streamIndex > MAX_STREAM_INDEX) {
            throw new IllegalStateException("streamIndex=" + streamIndex + " exceeds " + MAX_STREAM_INDEX);
        }
        return encodeHeader(type, (streamIndex << LENGTH_BITS) | payloadBytes, checksum);
    }

    static boolean hasChecksum(long header, long checksum) {
        return header == encodeHeader(getType(header), getArgument(header), checksum);
    }

    static Type getType(long header) {
        return TYPES[(int) (header >>> (Integer.SIZE + ARGUMENT_BITS))];
    }

    static int getArgument(long header) {
        return (int) (header >>> Integer.SIZE) & MAX_ARGUMENT;
    }

    static int getStreamIndex(long header) {
        return getArgument(header) >> LENGTH_BITS;
    }

    static int getPayloadBytes(long header) {
        return getArgument(header) & ((1 << LENGTH_BITS) - 1);
    }

    private static long encodeHeader(Type type, int argument, long checksum) {
        int descriptor = type.getCode() << ARGUMENT_BITS | argument;
        return ((long) descriptor << Integer.SIZE) | Integer.toUnsignedLong(descriptor ^ (int) checksum);
    }
}
