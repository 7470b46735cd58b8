package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.WorkerTiming;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.PeerMonitor;
import io.tickgraph.protocol.worker.common.RunDescription;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Asks peers for the batches that this worker's primaries lack, since a frame or a placement may be lost or late. */
final class BatchFetcher {
    private final Environment environment;
    private final RunDescription run;
    private final CoordinatorView coordinator;
    private final PeerMonitor peers;
    private final Supplier<List<MissingBatches>> findMissing;
    private final WorkerTiming timing;
    private final Map<String, Long> lastFrameNumbers = new HashMap<>();
    private long lastProgressNanos;
    private long delayNanos;

    /** The {@code sources} whose batches of {@code tick} the primary of {@code shard} waits for. */
    record MissingBatches(int tick, int shard, BitSet sources) {}

    BatchFetcher(
            Environment environment,
            RunDescription run,
            CoordinatorView coordinator,
            PeerMonitor peers,
            Supplier<List<MissingBatches>> findMissing) {
        this.environment = environment;
        this.run = run;
        this.coordinator = coordinator;
        this.peers = peers;
        this.findMissing = findMissing;
        timing = environment.getSettings().worker();
        resetBackoff();
        environment.scheduleRepeatedly(timing.resendIntervalNanos() / 2, () -> {
            if (environment.getNanos() - lastProgressNanos >= delayNanos) {
                recordProgress();
                delayNanos = Math.min(delayNanos + timing.resendIntervalNanos() / 2, timing.getPeerTimeoutNanos());
                fetchMissingBatches();
            }
        });
    }

    void resetBackoff() {
        delayNanos = timing.resendIntervalNanos();
    }

    /** Frames that were sent under the previous placement may have missed their primary. */
    void handlePlacement() {
        resetBackoff();
        environment.schedule(3 * timing.lateFrameNanos(), () -> {
            if (environment.getNanos() - lastProgressNanos >= timing.lateFrameNanos()) {
                fetchMissingBatches();
            }
        });
    }

    void recordProgress() {
        lastProgressNanos = environment.getNanos();
    }

    void recordFrame(String address, PeerMessage.Batches frame) {
        lastFrameNumbers.put(address, frame.frameNumber());
        if (frame.data().toArray().length == 0) {
            // Nothing is in transit from this peer, so a batch that is still missing can be fetched without delay.
            lastProgressNanos = environment.getNanos() - delayNanos;
        }
    }

    /**
     * Asks twice for the relayed frames of {@code tick} that are late. All were sent before the release of the next tick, so a
     * short timeout suffices; see journal/frame-relay.md.
     */
    void rerouteLateFrames(int tick) {
        environment.schedule(timing.lateFrameNanos(), () -> {
            if (requestRerouting(tick)) {
                environment.schedule(2 * timing.lateFrameNanos(), () -> requestRerouting(tick));
            }
        });
    }

    /** Requests all batches from {@code firstTick} on, which went to the former primaries of {@code shards}. */
    void fetchForNewPrimaries(int[] shards, int firstTick) {
        var allSources = new BitSet();
        allSources.set(0, run.spec().getShardCount());
        var fetch = new PeerMessage.FetchBatches(
                run.generation(), firstTick, Integer.MAX_VALUE, allSources, shards, OptionalLong.empty());
        coordinator.getPlacement().shardsByPrimary.keySet().forEach(address -> peers.sendRequest(address, fetch));
    }

    private boolean requestRerouting(int tick) {
        var sources = new BitSet();
        findMissing.get().stream()
                .filter(batches -> batches.tick() == tick)
                .forEach(batches -> sources.or(batches.sources()));
        coordinator.getPlacement().shardsByPrimary.forEach((address, peerShards) -> {
            if (!sources.isEmpty() && Arrays.stream(peerShards).anyMatch(sources::get)) {
                environment.send(address, new PeerMessage.RerouteFrame(run.generation(), tick));
            }
        });
        return !sources.isEmpty();
    }

    private void fetchMissingBatches() {
        findMissing.get().stream()
                .collect(Collectors.groupingBy(MissingBatches::tick))
                .forEach(this::fetchBatches);
    }

    private void fetchBatches(int tick, List<MissingBatches> missing) {
        coordinator.getPlacement().shardsByPrimary.forEach((address, peerShards) -> {
            var sources = new BitSet();
            var destinations = new BitSet();
            for (MissingBatches batches : missing) {
                Arrays.stream(peerShards).filter(batches.sources()::get).forEach(source -> {
                    sources.set(source);
                    destinations.set(batches.shard());
                });
            }
            if (!sources.isEmpty()) {
                var lastFrameNumber = OptionalLong.of(lastFrameNumbers.getOrDefault(address, 0L));
                peers.sendRequest(
                        address,
                        new PeerMessage.FetchBatches(
                                run.generation(),
                                tick,
                                tick,
                                sources,
                                destinations.stream().toArray(),
                                lastFrameNumber));
            }
        });
    }
}
