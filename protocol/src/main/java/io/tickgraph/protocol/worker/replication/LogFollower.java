package io.tickgraph.protocol.worker.replication;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.LocalPlacement;
import io.tickgraph.protocol.worker.common.PeerMonitor;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.replica.Replica;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.storage.LogRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** Keeps this worker's replicas subscribed to their sources, and appends the records that arrive. */
public final class LogFollower {

    private final RunDescription run;
    private final CoordinatorView coordinator;
    private final ReplicaStore store;
    private final PeerMonitor peers;

    /** The shards that have received a record in this resubscription interval. */
    private final BitSet advancedShards = new BitSet();

    /** The shards that have restarted their subscription after a gap in this resubscription interval. */
    private final BitSet restartedShards = new BitSet();

    public LogFollower(
            Environment environment,
            RunDescription run,
            CoordinatorView coordinator,
            ReplicaStore store,
            PeerMonitor peers) {
        this.run = run;
        this.coordinator = coordinator;
        this.store = store;
        this.peers = peers;
        environment.scheduleRepeatedly(
                2 * environment.getSettings().worker().resendIntervalNanos(), this::resubscribeSilentShards);
    }

    public void handleRecords(PeerMessage.Records message) {
        var gaps = new ArrayList<Integer>();
        for (LogRecord record : message.records()) {
            LogRecord.Header header = record.decodeHeader();
            int shard = header.shard();
            if (!coordinator.getPlacement().isMember(shard)
                    || store.getLog().isOverflowing()
                    || !record.isValid(run.runKey())) {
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

    public void handleRejection(String address, PeerMessage.RejectCursor rejection) {
        int shard = rejection.shard();
        if (address.equals(coordinator.getPlacement().findRemoteSource(shard))
                && store.getReplica(shard).contains(rejection.position())) {
            store.dropReplica(shard);
        }
    }

    public void handlePlacement(LocalPlacement previous) {
        LocalPlacement placement = coordinator.getPlacement();
        subscribeShards(
                placement.memberShards.stream()
                        .filter(shard -> !previous.isMember(shard)
                                || !Objects.equals(previous.findRemoteSource(shard), placement.findRemoteSource(shard)))
                        .toList(),
                true);
    }

    /** Repeats the subscriptions that have been silent, because their last record or the subscription may be lost. */
    private void resubscribeSilentShards() {
        if (!store.getLog().isOverflowing()) {
            subscribeShards(
                    coordinator.getPlacement().memberShards.stream()
                            .filter(shard -> !advancedShards.get(shard))
                            .toList(),
                    false);
        }
        advancedShards.clear();
        restartedShards.clear();
    }

    public void subscribeShards(List<Integer> shards, boolean isRestart) {
        var cursorsBySource = new TreeMap<String, List<PeerMessage.Cursor>>();
        for (int shard : shards) {
            String source = coordinator.getPlacement().findRemoteSource(shard);
            if (source != null && coordinator.getPlacement().isMember(shard)) {
                Replica replica = store.getReplica(shard);
                cursorsBySource
                        .computeIfAbsent(source, _ -> new ArrayList<>())
                        .add(new PeerMessage.Cursor(
                                shard,
                                replica.getLastPosition(),
                                replica.getCheckpoint().tick(),
                                isRestart));
            }
        }
        cursorsBySource.forEach(
                (source, cursors) -> peers.sendRequest(source, new PeerMessage.Subscribe(run.generation(), cursors)));
    }
}
