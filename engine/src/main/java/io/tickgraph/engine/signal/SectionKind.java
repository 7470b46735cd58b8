package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteWriter;

/**
 * The encodings within a batch. A batch is a sequence of sections. Each starts with two varints: the signal type's
 * index times 8 plus one of these codes, and the record count. Batches are stored in logs, so the meaning of a code
 * never changes; a new encoding takes a new code.
 *
 * <p>A record names its sender by boundary index (see {@link io.tickgraph.graph.GraphShard}).
 */
final class SectionKind {
    static final int CODE_COUNT = 8;

    /** Broadcasts: for each the number of skipped boundary indexes as a varint, then all payloads. */
    static final int GAPS = 0;

    /** Broadcasts: a bitmap of the boundary list in 64-bit words, then all payloads. */
    static final int BITMAP = 1;

    /** Broadcasts of the whole boundary list: the payloads. */
    static final int ALL = 2;

    /** Combined broadcasts: for each a boundary index, the number of broadcasts and their combined 64-bit words. */
    static final int PARTIALS = 3;

    /** Per-edge signals: for each a boundary index, the edge's offset in the group and the payload. */
    static final int EDGES = 4;

    private SectionKind() {}

    static void writeHeader(ByteWriter output, SignalType type, int code, int recordCount) {
        output.writeVarint((long) type.index() * CODE_COUNT + code);
        output.writeVarint(recordCount);
    }
}
