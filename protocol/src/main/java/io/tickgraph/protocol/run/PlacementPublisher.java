package io.tickgraph.protocol.run;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.run.health.WorkerReports;
import io.tickgraph.protocol.run.placement.Placement;
import io.tickgraph.protocol.run.tick.Routing;
import io.tickgraph.protocol.state.Frontier;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Numbers the placements and sends them to the workers: as a difference to those that have the previous one. */
final class PlacementPublisher {
    private final Environment environment;
    private final RunEpoch epoch;
    private final Map<NodeIdentity, Delivery> deliveries = new HashMap<>();
    private Placement placement;
    private Order.Placement order;
    private Set<String> executingNames = Set.of();

    /** {@code progressNanos} is when the worker last confirmed a further version, was up to date, or got a whole one. */
    private record Delivery(int sentVersion, int confirmedVersion, long progressNanos) {}

    PlacementPublisher(Environment environment, RunEpoch epoch, int shardCount) {
        this.environment = environment;
        this.epoch = epoch;
        placement = Placement.createEmpty(shardCount);
        order = new Order.Placement(epoch, 0, 0, -1, List.of(), List.of());
    }

    Placement getPlacement() {
        return placement;
    }

    int getVersion() {
        return order.version();
    }

    /** Sends a changed placement to the available workers, and repeats it to those that lack it. */
    void publishPlacement(
            Placement next, List<WorkerReports> workers, Predicate<String> isAvailable, Frontier committed) {

        List<NodeIdentity> identities =
                workers.stream().map(WorkerReports::getIdentity).toList();
        boolean isWholeNeeded = order.version() == 0 || !identities.equals(order.workers());
        int[] changedShards = IntStream.range(0, next.shards().size())
                .filter(shard ->
                        !next.shards().get(shard).equals(placement.shards().get(shard)))
                .toArray();
        Optional<Order> change = Optional.empty();
        if (isWholeNeeded || changedShards.length > 0) {
            placement = next;
            order = createOrder(identities, committed);
            deliveries.keySet().retainAll(Set.copyOf(identities));
            if (!isWholeNeeded) {
                List<Order.ShardPlacement> shards = Arrays.stream(changedShards)
                        .mapToObj(order.shards()::get)
                        .toList();
                change = Optional.of(new Order.PlacementChange(
                        epoch, order.version(), order.relayVersion(), order.committedTick(), changedShards, shards));
            }
        }
        for (WorkerReports worker : workers) {
            if (worker.getStatus().isPresent()) {
                sendIfDue(worker, isAvailable.test(worker.getName()), change);
            }
        }
    }

    Routing createRouting(Predicate<String> isAvailable) {
        Map<String, List<Integer>> shardsByPrimary = IntStream.range(
                        0, placement.shards().size())
                .boxed()
                .collect(Collectors.groupingBy(placement::getPrimaryName));
        return new Routing(
                order.relayVersion(),
                order.workers().stream()
                        .map(worker ->
                                new Routing.Target(worker, shardsByPrimary.getOrDefault(worker.name(), List.of())))
                        .filter(target -> !target.shards().isEmpty()
                                && isAvailable.test(target.worker().name()))
                        .toList());
    }

    private void sendIfDue(WorkerReports worker, boolean isAvailable, Optional<Order> change) {
        long nowNanos = environment.getNanos();
        int confirmedVersion = worker.getPlacementVersion();
        Delivery delivery = deliveries.getOrDefault(worker.getIdentity(), new Delivery(0, 0, nowNanos));
        // The timeout of a change starts when it is sent, not at the previous plan.
        int awaitedVersion = isAvailable ? delivery.sentVersion() : order.version();
        boolean hasProgressed = confirmedVersion != delivery.confirmedVersion() || confirmedVersion == awaitedVersion;
        long progressNanos = hasProgressed ? nowNanos : delivery.progressNanos();
        boolean isOverdue = worker.getStatusNanos() - progressNanos
                >= environment.getSettings().run().resendIntervalNanos();
        int sentVersion = delivery.sentVersion();
        if (isOverdue || (isAvailable && sentVersion < order.version())) {
            boolean isWhole = isOverdue || change.isEmpty() || sentVersion != order.version() - 1;
            environment.send(worker.getIdentity().address(), isWhole ? order : change.get());
            sentVersion = order.version();
            progressNanos = isWhole ? nowNanos : progressNanos;
        }
        deliveries.put(worker.getIdentity(), new Delivery(sentVersion, confirmedVersion, progressNanos));
    }

    private Order.Placement createOrder(List<NodeIdentity> workers, Frontier committed) {
        var indexes = new HashMap<String, Integer>();
        workers.forEach(worker -> indexes.put(worker.name(), indexes.size()));
        List<Order.ShardPlacement> shards = placement.shards().stream()
                .map(assignment -> new Order.ShardPlacement(
                        assignment.members().stream()
                                .map(member -> new Order.Member(
                                        indexes.getOrDefault(member.workerName(), -1),
                                        member.role().getWorkerRole()))
                                .toList(),
                        indexes.getOrDefault(assignment.sourceName(), -1),
                        committed.getPosition(assignment.shard()),
                        assignment.isFullyReplicated(),
                        assignment.snapshot()))
                .toList();
        Set<String> previousNames = executingNames;
        executingNames = IntStream.range(0, shards.size())
                .mapToObj(placement::getPrimaryName)
                .collect(Collectors.toSet());
        int version = order.version() + 1;
        boolean keepsRelays = executingNames.equals(previousNames) && workers.equals(order.workers());
        return new Order.Placement(
                epoch, version, keepsRelays ? order.relayVersion() : version, committed.tick(), workers, shards);
    }
}
