package io.tickgraph.server.raft;

import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * A log entry with commands.
 *
 * @param leaderId see {@link LeaderIds}
 * @param bytes an encoded {@link AppliedState.CommandBatch}
 */
record LoggedBatch(long index, long leaderId, byte[] bytes) {
    static LoggedBatch fromEntry(LogEntryProto entry) {
        return new LoggedBatch(
                entry.getIndex(),
                LeaderIds.computeLeaderId(entry),
                entry.getStateMachineLogEntry().getLogData().toByteArray());
    }
}
