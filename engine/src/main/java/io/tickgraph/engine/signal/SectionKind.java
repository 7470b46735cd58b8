package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteWriter;

/**
 * The encodings within a batch. A batch is a sequence of sections. Each starts with two varints: the signal type's
 * index times 16 plus a code, and the record count. Batches are stored in logs, so the meaning of a code never changes;
 * a new encoding takes a new code.
 *
 * <p>A record names its sender by boundary index (see {@link io.tickgraph.graph.GraphShard}). The code of a list of
 * broadcasts is its role times {@link #ENCODING_COUNT} plus the encoding of its senders, which all payloads follow.
 *
 * <p>While a shard repeats broadcasts toward another, each of its batches has a {@link #START} or {@link #TOGGLE}
 * section, if only an empty one. The absence of both stops them all, so the last stop does not wake the receiver.
 */
final class SectionKind {
    static final int CODE_COUNT = 16;
    static final int ENCODING_COUNT = 3;
    static final int ROLE_COUNT = 3;

    /** Encoding: for each sender, the number of skipped boundary indexes as a varint. */
    static final int GAPS = 0;

    /** Encoding: a bitmap of the boundary list in 64-bit words. */
    static final int BITMAP = 1;

    /** Encoding: nothing, for the whole boundary list. */
    static final int ALL = 2;

    /** Role: broadcasts of this tick only. */
    static final int ONCE = 0;

    /** Role: repeating broadcasts that start or get a new payload. The receiver repeats them in every tick. */
    static final int START = 1;

    /** Role, without payloads: repeating broadcasts that stop, or that start if the type has no payload. */
    static final int TOGGLE = 2;

    /** Code of combined broadcasts: for each a boundary index, their number and their combined 64-bit words. */
    static final int PARTIALS = 9;

    /** Code of per-edge signals: for each a boundary index, the edge's offset in the group and the payload. */
    static final int EDGES = 10;

    private SectionKind() {}

    static void writeHeader(ByteWriter output, SignalType type, int code, int recordCount) {
        output.writeVarint((long) type.index() * CODE_COUNT + code);
        output.writeVarint(recordCount);
    }

    static int computeCode(int role, int encoding) {
        return role * ENCODING_COUNT + encoding;
    }
}
