package io.tickgraph.server.raft;

import io.tickgraph.api.Hashing;
import io.tickgraph.protocol.LogLineage;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;

/** Identifies the process and term that appended an entry, by the client id that Ratis stores with it. */
final class LeaderIds {
    /**
     * "TGLEAD" and a UUID version of 0, which no random UUID has. Older entries have no id, because the snapshots that replace them on
     * some members have no lineage.
     */
    private static final long CLIENT_ID_PREFIX = 0x5447_4C45_4144_0004L;

    private static final SecureRandom RANDOM = new SecureRandom();

    private LeaderIds() {}

    static ClientId generateClientId() {
        return ClientId.valueOf(new UUID(CLIENT_ID_PREFIX, RANDOM.nextLong()));
    }

    static long computeLeaderId(LogEntryProto entry) {
        ByteBuffer clientId = entry.getStateMachineLogEntry().getClientId().asReadOnlyByteBuffer();
        return clientId.getLong() == CLIENT_ID_PREFIX
                ? Hashing.mix64(clientId.getLong() + entry.getTerm())
                : LogLineage.UNKNOWN_LEADER_ID;
    }
}
