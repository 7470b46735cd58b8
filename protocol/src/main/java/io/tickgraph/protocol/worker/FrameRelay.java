package io.tickgraph.protocol.worker;

import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Sends small frames through the {@link RelayGrid}, so that each of n workers sends about 2 * sqrt(n) packets per tick
 * instead of n. Nothing depends on a relay: a receiver fetches a missing batch from its sender.
 */
final class FrameRelay {
    private final RunContext context;
    private final String ownAddress;
    private final Consumer<PeerMessage.Batches> receiver;
    private final TreeMap<Integer, PendingTick> pendingTicks = new TreeMap<>();
    private Map<String, List<PeerMessage.RoutedFrame>> lastFramesByRelay = Map.of();

    private record PendingTick(Set<String> missingFeeders, List<PeerMessage.RoutedFrame> frames) {}

    FrameRelay(RunContext context, Consumer<PeerMessage.Batches> receiver) {
        this.context = context;
        this.receiver = receiver;
        ownAddress = context.worker.settings.identity().address();
    }

    /** Returns whether the frames of a tick that was released with {@code relayVersion} go through relays. */
    boolean isEnabled(int relayVersion) {
        return relayVersion == context.placement.version
                && context.placement.relayGrid.getWorkerCount() >= context.worker.settings.minRelayWorkerCount();
    }

    /** Sends one bundle to every relay, even an empty one, because a relay waits for all of its feeders. */
    void sendFrames(int tick, List<PeerMessage.RoutedFrame> frames) {
        RelayGrid grid = context.placement.relayGrid;
        lastFramesByRelay = groupFrames(frames, frame -> grid.getRelay(frame.destination()));
        for (String relay : grid.getRelays()) {
            var bundle = new PeerMessage.Bundle(
                    context.generation,
                    tick,
                    context.placement.version,
                    lastFramesByRelay.getOrDefault(relay, List.of()));
            if (relay.equals(ownAddress)) {
                handleBundle(ownAddress, bundle);
            } else {
                context.scope.send(relay, bundle);
            }
        }
    }

    void handleBundle(String address, PeerMessage.Bundle bundle) {
        var foreignFrames = new ArrayList<PeerMessage.RoutedFrame>();
        for (PeerMessage.RoutedFrame frame : bundle.frames()) {
            if (frame.destination().equals(ownAddress)) {
                receiver.accept(frame.batches());
            } else {
                foreignFrames.add(frame);
            }
        }
        if (!isEnabled(bundle.relayVersion())) {
            forwardFrames(foreignFrames);
            return;
        }
        PendingTick pending = pendingTicks.computeIfAbsent(
                bundle.tick(),
                _ -> new PendingTick(new HashSet<>(context.placement.relayGrid.getFeeders()), new ArrayList<>()));
        pending.frames().addAll(foreignFrames);
        pending.missingFeeders().remove(address);
        if (pending.missingFeeders().isEmpty()) {
            pendingTicks.remove(bundle.tick());
            forwardFrames(pending.frames());
        }
    }

    /** Stops waiting for the feeders of the previous placement, and bypasses the relays that have left the grid. */
    void handlePlacement() {
        var frames = new ArrayList<PeerMessage.RoutedFrame>();
        pendingTicks.values().forEach(pending -> frames.addAll(pending.frames()));
        pendingTicks.clear();
        lastFramesByRelay.forEach((relay, relayedFrames) -> {
            if (!context.placement.shardsByPrimary.containsKey(relay)) {
                frames.addAll(relayedFrames);
            }
        });
        lastFramesByRelay = Map.of();
        forwardFrames(frames);
    }

    void dropCommittedTicks() {
        pendingTicks.headMap(context.committedTick).clear();
    }

    private void forwardFrames(List<PeerMessage.RoutedFrame> frames) {
        groupFrames(frames, PeerMessage.RoutedFrame::destination)
                .forEach((destination, group) -> context.scope.send(
                        destination,
                        new PeerMessage.Bundle(
                                context.generation, group.getFirst().batches().tick(), Order.Release.NO_RELAY, group)));
    }

    private static Map<String, List<PeerMessage.RoutedFrame>> groupFrames(
            List<PeerMessage.RoutedFrame> frames, Function<PeerMessage.RoutedFrame, String> toAddress) {
        var groups = new LinkedHashMap<String, List<PeerMessage.RoutedFrame>>();
        for (PeerMessage.RoutedFrame frame : frames) {
            groups.computeIfAbsent(toAddress.apply(frame), _ -> new ArrayList<>())
                    .add(frame);
        }
        return groups;
    }
}
