package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.codec.Messages;
import io.tickgraph.protocol.message.PeerMessage;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Carries encoded messages between hosts, with delays, losses, duplicates, reordering and partitions. */
final class SimulatedNetwork {
    double lossProbability;
    double duplicateProbability;
    double delayProbability;

    /** The time for which a frame occupies its link per batch byte, which stands in for dense traffic. */
    long nanosPerBatchByte;

    /** The batch bytes that all hosts have sent, with their sizes. */
    long sentBatchBytes;

    /** The encoded sizes of all messages that hosts have sent, by their type. */
    final Map<Class<?>, Long> sentBytesByType = new HashMap<>();

    private final World world;
    private final Map<String, Host> hosts;
    private final BiConsumer<Host, Message> observer;
    private final Map<Route, Integer> cutCounts = new HashMap<>();
    private final Map<Route, long[]> lastArrivalNanos = new HashMap<>();

    /** One direction of a link. */
    record Route(String sender, String receiver) {}

    SimulatedNetwork(World world, Map<String, Host> hosts, BiConsumer<Host, Message> observer) {
        this.world = world;
        this.hosts = hosts;
        this.observer = observer;
    }

    /** Cuts {@code routes}, and returns the action that heals them. */
    Runnable cutRoutes(List<Route> routes) {
        routes.forEach(route -> cutCounts.merge(route, 1, Integer::sum));
        return () -> routes.forEach(route -> cutCounts.merge(route, -1, Integer::sum));
    }

    boolean isCut(String sender, String receiver) {
        return cutCounts.getOrDefault(new Route(sender, receiver), 0) > 0;
    }

    void resetConnections(String address) {
        hosts.values().stream()
                .filter(host -> !host.name.equals(address))
                .forEach(host -> reportDisconnect(host, address));
    }

    void send(Host sender, String address, Message message) {
        observer.accept(sender, message);
        byte[] encoded = Messages.CODEC.encode(message);
        world.extendTrace(Arrays.hashCode(encoded));
        sentBytesByType.merge(message.getClass(), (long) encoded.length, Long::sum);
        Host receiver = Objects.requireNonNull(hosts.get(address));
        if (isCut(sender.name, address) || world.drawChance(lossProbability)) {
            return;
        }
        if (receiver.process == null) {
            reportDisconnect(sender, address);
            return;
        }
        Runnable delivery = () -> {
            SimulatedProcess process = receiver.process;
            if (process != null) {
                process.deliverEvent(() -> process.node.handleMessage(sender.name, Messages.CODEC.decode(encoded)));
            }
        };
        long[] arrivals = lastArrivalNanos.computeIfAbsent(
                new Route(sender.name, address), _ -> new long[Message.Priority.values().length]);
        int priority = List.of(Message.Priority.values()).indexOf(message.getPriority());
        arrivals[priority] =
                Math.max(arrivals[priority], world.queue.getNanos() + world.random.nextLong(100_000, 3_000_000));
        int batchBytes = countBatchBytes(message);
        sentBatchBytes += batchBytes;
        arrivals[priority] += batchBytes * nanosPerBatchByte;
        if (message instanceof PeerMessage.Records records) {
            arrivals[priority] += records.records().size() * receiver.nanosPerReceivedRecord;
        }
        world.queue.schedule(
                world.drawChance(delayProbability)
                        ? world.drawNanos(5, 5000)
                        : arrivals[priority] - world.queue.getNanos(),
                delivery);
        if (world.drawChance(duplicateProbability)) {
            world.queue.schedule(world.drawNanos(1, 10_000), delivery);
        }
    }

    private static int countBatchBytes(Message message) {
        return switch (message) {
            case PeerMessage.Batches batches -> batches.data().toArray().length;
            case PeerMessage.Bundle bundle ->
                bundle.frames().stream()
                        .mapToInt(frame -> countBatchBytes(frame.batches()))
                        .sum();
            default -> 0;
        };
    }

    private void reportDisconnect(Host observerHost, String address) {
        SimulatedProcess process = observerHost.process;
        if (process != null && !isCut(address, observerHost.name)) {
            process.schedule(MILLISECOND_NANOS, () -> process.node.handleDisconnect(address));
        }
    }
}
