package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.LocalPlacement;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.execution.LoadedShard;
import io.tickgraph.protocol.worker.execution.RetainedTicks;
import io.tickgraph.protocol.worker.heap.Outbox;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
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

    private @Nullable Receivers receivers;

    /** The workers with primaries under {@code placement}, and the index of each shard's among them, or -1. */
    private record Receivers(LocalPlacement placement, List<String> addresses, int[] indexByShard) {}

    /** Receives the batches for this worker's own shards, which need no frame. */
    interface LocalReceiver {
        void receiveBatches(int tick, BatchSelection selection);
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
        splitOutboxes(tick, sources, (address, selection) -> sendFrame(address, tick, selection));
    }

    /** Like {@link #sendOutboxes}, but returns the frames for other workers instead of sending them. */
    List<PeerMessage.RoutedFrame> routeOutboxes(int tick, BitSet sources) {
        var frames = new ArrayList<PeerMessage.RoutedFrame>();
        splitOutboxes(tick, sources, (address, selection) -> {
            BatchSelection framed = selectFramedBatches(address, tick, selection);
            if (!framed.isEmpty()) {
                frames.add(new PeerMessage.RoutedFrame(address, encodeFrame(0, tick, framed)));
            }
        });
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
            environment.send(address, encodeFrame(frameCount, -1, new BatchSelection()));
            return;
        }
        collectOutboxes(fetch.firstTick(), fetch.lastTick(), fetch.sources()).forEach((tick, outboxes) -> {
            if (outboxes.stream().anyMatch(source -> isLarge(source.outbox()))) {
                outboxes.forEach(outbox ->
                        sendFrame(address, tick, BatchSelection.selectBatches(List.of(outbox), fetch.destinations())));
            } else {
                sendFrame(address, tick, BatchSelection.selectBatches(outboxes, fetch.destinations()));
            }
        });
    }

    private void splitOutboxes(int tick, BitSet sources, BiConsumer<String, BatchSelection> consumer) {
        List<BatchSelection.Source> outboxes =
                collectOutboxes(tick, tick, sources).get(tick);
        if (outboxes != null) {
            Receivers current = getReceivers();
            BatchSelection[] selections = BatchSelection.splitOutboxes(
                    outboxes, current.indexByShard(), current.addresses().size());
            for (int index = 0; index < selections.length; index++) {
                consumer.accept(current.addresses().get(index), selections[index]);
            }
        }
    }

    private Receivers getReceivers() {
        LocalPlacement placement = coordinator.getPlacement();
        if (receivers == null || !receivers.placement().equals(placement)) {
            var addresses = new ArrayList<String>();
            var indexByShard = new int[GraphManifest.MAX_SHARD_COUNT];
            Arrays.fill(indexByShard, -1);
            placement.shardsByPrimary.forEach((address, shards) -> {
                Arrays.stream(shards).forEach(shard -> indexByShard[shard] = addresses.size());
                addresses.add(address);
            });
            receivers = new Receivers(placement, addresses, indexByShard);
        }
        return receivers;
    }

    /** Returns the batches that need a frame now. Local ones are delivered without one, and spilled ones later. */
    private BatchSelection selectFramedBatches(String address, int tick, BatchSelection selection) {
        if (address.equals(coordinator.getPlacement().ownAddress)) {
            localReceiver.receiveBatches(tick, selection);
            return new BatchSelection();
        }
        // A queued frame cannot be spilled.
        boolean isDeferred = selection.getSizeBytes() > MAX_UNDEFERRED_FRAME_BYTES
                && environment.getQueuedBytes(address) > getQueueLimitBytes();
        var resident = new BatchSelection();
        for (BatchSelection.Part part : selection.getParts()) {
            if (isDeferred || part.source().outbox().isSpilled()) {
                spilledSender.addTransfer(address, tick, part.source(), part.listDestinations());
            } else {
                resident.addPart(part);
            }
        }
        return resident;
    }

    private void sendFrame(String address, int tick, BatchSelection selection) {
        BatchSelection framed = selectFramedBatches(address, tick, selection);
        if (!framed.isEmpty()) {
            long frameNumber = frameCounts.merge(address, 1L, Long::sum);
            environment.send(address, encodeFrame(frameNumber, tick, framed));
        }
    }

    /** A frame that refers to its outboxes keeps all of their batches on the heap until it is sent, even if they are spilled. */
    private PeerMessage.Batches encodeFrame(long frameNumber, int tick, BatchSelection selection) {
        return BatchFrames.encode(run.generation(), frameNumber, tick, selection, isSpilling.getAsBoolean());
    }

    private long getQueueLimitBytes() {
        return queueLimitOfPeerCount.applyAsLong(
                coordinator.getPlacement().shardsByPrimary.size() - 1);
    }

    private Map<Integer, List<BatchSelection.Source>> collectOutboxes(int firstTick, int lastTick, BitSet sources) {
        var outboxesByTick = new TreeMap<Integer, List<BatchSelection.Source>>();
        for (int shard = sources.nextSetBit(0); shard >= 0; shard = sources.nextSetBit(shard + 1)) {
            LoadedShard primary = primaries.apply(shard);
            if (primary != null) {
                for (RetainedTicks.Entry entry : primary.getRetainedTicks(firstTick, lastTick)) {
                    outboxesByTick
                            .computeIfAbsent(entry.tick(), _ -> new ArrayList<>())
                            .add(new BatchSelection.Source(shard, entry.outbox()));
                }
            }
        }
        return outboxesByTick;
    }
}
