package io.tickgraph.server.raft;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.ratis.protocol.RaftPeer;

/** Raft member ids have the form {@code NAME_RANDOM}. An id denotes one log and is never given to another. */
final class MemberIds {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Pattern FORMAT = Pattern.compile(".+_[0-9a-f]{16}");

    private MemberIds() {}

    static String generateId(String processName) {
        return processName + "_" + HexFormat.of().toHexDigits(RANDOM.nextLong());
    }

    static String getProcessName(String memberId) {
        return memberId.substring(0, memberId.lastIndexOf('_'));
    }

    static boolean isMemberId(String name) {
        return FORMAT.matcher(name).matches();
    }

    static boolean belongsTo(String memberId, String processName) {
        return isMemberId(memberId) && getProcessName(memberId).equals(processName);
    }

    static String getVoterId(List<String> voterIds, String processName) throws IOException {
        return voterIds.stream()
                .filter(voterId -> belongsTo(voterId, processName))
                .findFirst()
                .orElseThrow(() -> new IOException(processName + " is not one of the voters " + voterIds));
    }

    static List<RaftPeer> toPeers(List<String> memberIds) {
        return memberIds.stream()
                .map(id -> RaftPeer.newBuilder().setId(id).build())
                .toList();
    }

    static List<String> fromPeers(Collection<RaftPeer> peers) {
        return peers.stream().map(peer -> peer.getId().toString()).sorted().toList();
    }
}
