package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.LocalPlacement;
import io.tickgraph.protocol.worker.common.RunDescription;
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
    private final Environment environment;
    private final RunDescription run;
    private final CoordinatorView coordinator;
    private final int minRelayWorkerCount;
    private final String ownAddress;
    private final Consumer<PeerMessage.Batches> receiver;
    private final Runnable onForwarded;
    private final TreeMap<Integer, PendingTick> pendingTicks = new TreeMap<>();

    /** This worker's frames of its last two ticks, since a receiver may be one tick behind. */
    private final TreeMap<Integer, List<PeerMessage.RoutedFrame>> sentFrames = new TreeMap<>();

    private int detourIndex;

    private List<String> gridAddresses = List.of();
    private int gridVersion;
    private RelayGrid grid;

    private record PendingTick(Set<String> missingFeeders, List<PeerMessage.RoutedFrame> frames) {}

    FrameRelay(
            Environment environment,
            RunDescription run,
            CoordinatorView coordinator,
            int minRelayWorkerCount,
            Consumer<PeerMessage.Batches> receiver,
            Runnable onForwarded) {
        this.environment = environment;
        this.run = run;
        this.coordinator = coordinator;
        this.minRelayWorkerCount = minRelayWorkerCount;
        this.receiver = receiver;
        this.onForwarded = onForwarded;
        ownAddress = coordinator.getPlacement().ownAddress;
        grid = new RelayGrid(gridAddresses, ownAddress);
    }

    /** Returns whether the frames of a tick that was released with {@code relayVersion} go through relays. */
    boolean isEnabled(int relayVersion) {
        return relayVersion == gridVersion && grid.getWorkerCount() >= minRelayWorkerCount;
    }

    /** Sends one bundle to every relay, even an empty one, because a relay waits for all of its feeders. */
    void sendFrames(int tick, List<PeerMessage.RoutedFrame> frames) {
        sentFrames.headMap(tick - 1).clear();
        sentFrames.put(tick, frames);
        Map<String, List<PeerMessage.RoutedFrame>> framesByRelay =
                groupFrames(frames, frame -> grid.getRelay(frame.destination()));
        for (String relay : grid.getRelays()) {
            var bundle = new PeerMessage.Bundle(
                    run.generation(), tick, gridVersion, framesByRelay.getOrDefault(relay, List.of()));
            if (relay.equals(ownAddress)) {
                handleBundle(ownAddress, bundle);
            } else {
                environment.send(relay, bundle);
            }
        }
    }

    /** Repeats a frame through a worker that was not on its route, because one of those links has stalled. */
    void rerouteFrame(String destination, int tick) {
        List<PeerMessage.RoutedFrame> frames = sentFrames.getOrDefault(tick, List.of()).stream()
                .filter(frame -> frame.destination().equals(destination))
                .toList();
        for (int attempt = 0; attempt < gridAddresses.size() && !frames.isEmpty(); attempt++) {
            detourIndex = (detourIndex + 1) % gridAddresses.size();
            String detour = gridAddresses.get(detourIndex);
            if (!detour.equals(ownAddress)
                    && !detour.equals(destination)
                    && !detour.equals(grid.getRelay(destination))) {
                environment.send(
                        detour, new PeerMessage.Bundle(run.generation(), tick, Order.Release.NO_RELAY, frames));
                return;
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
                bundle.tick(), _ -> new PendingTick(new HashSet<>(grid.getFeeders()), new ArrayList<>()));
        pending.frames().addAll(foreignFrames);
        pending.missingFeeders().remove(address);
        if (pending.missingFeeders().isEmpty()) {
            pendingTicks.remove(bundle.tick());
            forwardFrames(pending.frames());
            onForwarded.run();
        }
    }

    /** Stops waiting for the feeders of the previous grid, and bypasses the relays that have left the grid. */
    void handlePlacement() {
        LocalPlacement placement = coordinator.getPlacement();
        List<String> addresses = placement.listPrimaryAddresses();
        if (placement.relayVersion == gridVersion && addresses.equals(gridAddresses)) {
            return;
        }
        gridVersion = placement.relayVersion;
        gridAddresses = addresses;

        var frames = new ArrayList<PeerMessage.RoutedFrame>();
        pendingTicks.values().forEach(pending -> frames.addAll(pending.frames()));
        pendingTicks.clear();
        sentFrames.values().stream()
                .flatMap(List::stream)
                .filter(frame -> !addresses.contains(grid.getRelay(frame.destination())))
                .forEach(frames::add);
        sentFrames.clear();
        grid = new RelayGrid(addresses, ownAddress);
        detourIndex = addresses.indexOf(ownAddress);
        forwardFrames(frames);
    }

    void dropCommittedTicks() {
        pendingTicks.headMap(coordinator.getCommittedTick()).clear();
    }

    private void forwardFrames(List<PeerMessage.RoutedFrame> frames) {
        groupFrames(frames, PeerMessage.RoutedFrame::destination)
                .forEach((destination, group) -> environment.send(
                        destination,
                        new PeerMessage.Bundle(
                                run.generation(), group.getFirst().batches().tick(), Order.Release.NO_RELAY, group)));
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
