package io.tickgraph.protocol.state;

import java.util.List;

/** The content of a blob that holds what a finished run no longer keeps in the commit log. */
public record HistoryFile(TickHistory history, List<RunEvent> events) {
    private static final VersionedCodec<HistoryFile> CODEC = new VersionedCodec<>(HistoryFile.class);

    public static HistoryFile decode(byte[] encoded) {
        return CODEC.decodeValue(encoded);
    }

    public byte[] encode() {
        return CODEC.encodeValue(this);
    }
}
