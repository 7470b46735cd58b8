package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.storage.LogRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;

/** Keeps this worker's replicas subscribed to their sources, and appends the records that arrive. */
final class LogFollower {
    static final long RESUBSCRIBE_INTERVAL_NANOS = 200 * MILLISECOND_NANOS;

    private final RunContext context;
    private final ReplicaStore store;
    private final PeerMonitor peers;

    /** The shards that have received a record in this resubscription interval. */
    private final BitSet advancedShards = new BitSet();

    /** The shards that have restarted their subscription after a gap in this resubscription interval. */
    private final BitSet restartedShards = new BitSet();

    LogFollower(RunContext context, ReplicaStore store, PeerMonitor peers) {
        this.context = context;
        this.store = store;
        this.peers = peers;
    }

    void handleRecords(PeerMessage.Records message) {
        var gaps = new ArrayList<Integer>();
        for (LogRecord record : message.records()) {
            LogRecord.Header header = record.decodeHeader();
            int shard = header.shard();
            if (!context.placement.isMember(shard) || store.log.isOverflowing() || !record.isValid(context.runKey)) {
                continue;
            }
            if (store.appendRecord(record, header)) {
                advancedShards.set(shard);
            } else if (header.position().tick()
                            > store.getReplica(shard).getLastPosition().tick()
                    && !restartedShards.get(shard)) {
                restartedShards.set(shard);
                gaps.add(shard);
            }
        }
        subscribeShards(gaps, true);
    }

    void handleRejection(String address, PeerMessage.RejectCursor rejection) {
        int shard = rejection.shard();
        if (address.equals(context.placement.findRemoteSource(shard))
                && store.getReplica(shard).contains(rejection.position())) {
            store.dropReplica(shard);
        }
    }

    /** Repeats the subscriptions that have been silent, because their last record or the subscription may be lost. */
    void resubscribeSilentShards() {
        if (!store.log.isOverflowing()) {
            subscribeShards(
                    context.placement.memberShards.stream()
                            .filter(shard -> !advancedShards.get(shard))
                            .toList(),
                    false);
        }
        advancedShards.clear();
        restartedShards.clear();
    }

    void subscribeShards(List<Integer> shards, boolean isRestart) {
        var cursorsBySource = new TreeMap<String, List<PeerMessage.Cursor>>();
        for (int shard : shards) {
            String source = context.placement.findRemoteSource(shard);
            if (source != null && context.placement.isMember(shard)) {
                Replica replica = store.getReplica(shard);
                cursorsBySource
                        .computeIfAbsent(source, _ -> new ArrayList<>())
                        .add(new PeerMessage.Cursor(
                                shard, replica.getLastPosition(), replica.checkpoint.tick(), isRestart));
            }
        }
        cursorsBySource.forEach(
                (source, cursors) -> peers.sendRequest(source, new PeerMessage.Subscribe(context.generation, cursors)));
    }
}
