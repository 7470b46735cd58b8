package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.execution.LoadedShard;
import io.tickgraph.protocol.worker.heap.Outbox;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the outboxes of this worker's primaries. The frames to each peer are numbered, so that a batch is repeated only
 * when no frame is in transit; repeating it on a congested link would add to the congestion.
 */
final class BatchSender {
    /** A larger outbox gets frames of its own. */
    private static final int MAX_COMBINED_OUTBOX_BYTES = 512 << 10;

    private static final int MAX_UNDEFERRED_FRAME_BYTES = 128 << 10;

    private final Environment environment;
    private final RunDescription run;
    private final CoordinatorView coordinator;
    private final IntToLongFunction queueLimitOfPeerCount;
    private final BooleanSupplier isSpilling;
    private final IntFunction<@Nullable LoadedShard> primaries;
    private final LocalReceiver localReceiver;
    private final SpilledOutboxSender spilledSender;
    private final Map<String, Long> frameCounts = new HashMap<>();

    /** The requests of new primaries that arrived before the placement that promotes them, by address. */
    private final Map<String, PeerMessage.FetchBatches> deferredFetches = new TreeMap<>();

    /** Receives the batches for this worker's own shards, which need no frame. */
    interface LocalReceiver {
        void receiveOutboxes(int tick, List<BatchFrames.Source> outboxes, int[] destinations);
    }

    BatchSender(
            Environment environment,
            RunDescription run,
            CoordinatorView coordinator,
            IntToLongFunction queueLimitOfPeerCount,
            BooleanSupplier isSpilling,
            IntFunction<@Nullable LoadedShard> primaries,
            LocalReceiver localReceiver) {
        this.environment = environment;
        this.run = run;
        this.coordinator = coordinator;
        this.queueLimitOfPeerCount = queueLimitOfPeerCount;
        this.isSpilling = isSpilling;
        this.primaries = primaries;
        this.localReceiver = localReceiver;
        spilledSender = new SpilledOutboxSender(environment, () -> getQueueLimitBytes() / 2, this::sendFrame);
    }

    void visitBuffers(Consumer<SpillableBytes> visitor) {
        spilledSender.visitBuffers(visitor);
    }

    void dropObsoleteTransfers() {
        spilledSender.dropObsoleteTransfers(
                coordinator.getCommittedTick(),
                coordinator.getPlacement().shardsByPrimary.keySet());
    }

    static boolean isLarge(@Nullable Outbox outbox) {
        return outbox != null && outbox.data().getSizeBytes() > MAX_COMBINED_OUTBOX_BYTES;
    }

    /** Sends the outboxes that {@code sources} have for {@code tick} to all primaries, in one frame per peer. */
    void sendOutboxes(int tick, BitSet sources) {
        collectOutboxes(tick, tick, sources)
                .values()
                .forEach(outboxes -> coordinator
                        .getPlacement()
                        .shardsByPrimary
                        .forEach((address, destinations) -> sendFrame(address, tick, outboxes, destinations)));
    }

    /** Like {@link #sendOutboxes}, but returns the frames for other workers instead of sending them. */
    List<PeerMessage.RoutedFrame> routeOutboxes(int tick, BitSet sources) {
        var frames = new ArrayList<PeerMessage.RoutedFrame>();
        for (List<BatchFrames.Source> outboxes :
                collectOutboxes(tick, tick, sources).values()) {
            coordinator.getPlacement().shardsByPrimary.forEach((address, destinations) -> {
                List<BatchFrames.Source> selected = selectFrameSources(address, tick, outboxes, destinations);
                if (!selected.isEmpty()) {
                    frames.add(new PeerMessage.RoutedFrame(address, encodeFrame(0, tick, selected, destinations)));
                }
            });
        }
        return frames;
    }

    /** Answers the deferred requests that the new placement confirms. */
    void handlePlacement() {
        deferredFetches.forEach((address, fetch) -> {
            if (isFromPrimary(address, fetch)) {
                answerFetch(address, fetch);
            }
        });
        deferredFetches.clear();
    }

    /** Defers a new primary's first request, because until the placement arrives, further batches go to its predecessor. */
    void handleFetch(String address, PeerMessage.FetchBatches fetch) {
        if (fetch.lastFrameNumber().isEmpty() && !isFromPrimary(address, fetch)) {
            deferredFetches.put(address, fetch);
        } else {
            answerFetch(address, fetch);
        }
    }

    private boolean isFromPrimary(String address, PeerMessage.FetchBatches fetch) {
        int[] shards = coordinator.getPlacement().shardsByPrimary.get(address);
        return shards != null
                && Arrays.stream(fetch.destinations()).anyMatch(shard -> Arrays.binarySearch(shards, shard) >= 0);
    }

    private void answerFetch(String address, PeerMessage.FetchBatches fetch) {
        long frameCount = frameCounts.getOrDefault(address, 0L);
        if (fetch.lastFrameNumber().orElse(frameCount) != frameCount) {
            // The empty frame arrives after all that are in transit, so the peer's next fetch names only lost batches.
            environment.send(address, encodeFrame(frameCount, -1, List.of(), new int[0]));
            return;
        }
        collectOutboxes(fetch.firstTick(), fetch.lastTick(), fetch.sources()).forEach((tick, outboxes) -> {
            if (outboxes.stream().anyMatch(source -> isLarge(source.outbox()))) {
                outboxes.forEach(outbox -> sendFrame(address, tick, List.of(outbox), fetch.destinations()));
            } else {
                sendFrame(address, tick, outboxes, fetch.destinations());
            }
        });
    }

    /** Returns the outboxes that need a frame now. Local batches are delivered without one, and spilled ones later. */
    private List<BatchFrames.Source> selectFrameSources(
            String address, int tick, List<BatchFrames.Source> outboxes, int[] destinations) {
        if (address.equals(coordinator.getPlacement().ownAddress)) {
            localReceiver.receiveOutboxes(tick, outboxes, destinations);
            return List.of();
        }
        // A queued frame cannot be spilled.
        boolean isDeferred = environment.getQueuedBytes(address) > getQueueLimitBytes()
                && BatchFrames.countBatchBytes(outboxes, destinations) > MAX_UNDEFERRED_FRAME_BYTES;
        var resident = new ArrayList<BatchFrames.Source>(outboxes.size());
        for (BatchFrames.Source source : outboxes) {
            if (!isDeferred && !source.outbox().isSpilled()) {
                resident.add(source);
            } else if (BatchFrames.countBatchBytes(List.of(source), destinations) > 0) {
                spilledSender.addTransfer(address, tick, source, destinations);
            }
        }
        return BatchFrames.countBatchBytes(resident, destinations) == 0 ? List.of() : resident;
    }

    private void sendFrame(String address, int tick, List<BatchFrames.Source> outboxes, int[] destinations) {
        List<BatchFrames.Source> sources = selectFrameSources(address, tick, outboxes, destinations);
        if (!sources.isEmpty()) {
            long frameNumber = frameCounts.merge(address, 1L, Long::sum);
            environment.send(address, encodeFrame(frameNumber, tick, sources, destinations));
        }
    }

    /** A frame that refers to its outboxes keeps all of their batches on the heap until it is sent, even if they are spilled. */
    private PeerMessage.Batches encodeFrame(
            long frameNumber, int tick, List<BatchFrames.Source> sources, int[] destinations) {
        return BatchFrames.encode(
                run.generation(), frameNumber, tick, sources, destinations, isSpilling.getAsBoolean());
    }

    private long getQueueLimitBytes() {
        return queueLimitOfPeerCount.applyAsLong(
                coordinator.getPlacement().shardsByPrimary.size() - 1);
    }

    private Map<Integer, List<BatchFrames.Source>> collectOutboxes(int firstTick, int lastTick, BitSet sources) {
        var outboxesByTick = new TreeMap<Integer, List<BatchFrames.Source>>();
        for (int shard : coordinator.getPlacement().memberShards) {
            LoadedShard primary = sources.get(shard) ? primaries.apply(shard) : null;
            if (primary != null) {
                primary.getOutboxes(firstTick, lastTick)
                        .forEach((tick, outbox) -> outboxesByTick
                                .computeIfAbsent(tick, _ -> new ArrayList<>())
                                .add(new BatchFrames.Source(shard, outbox)));
            }
        }
        return outboxesByTick;
    }
}
