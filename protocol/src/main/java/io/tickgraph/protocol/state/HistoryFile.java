package io.tickgraph.protocol.state;

import io.tickgraph.storage.RecordCodec;
import java.util.List;

/** The content of a blob that holds what a finished run no longer keeps in the commit log. */
public record HistoryFile(TickHistory history, List<RunEvent> events) {
    private static final RecordCodec<HistoryFile> CODEC = RecordCodec.create(HistoryFile.class);

    public static HistoryFile decode(byte[] encoded) {
        return CODEC.decode(ClusterStateMachine.removeVersion(encoded));
    }

    public byte[] encode() {
        return ClusterStateMachine.prependVersion(CODEC.encode(this));
    }
}
