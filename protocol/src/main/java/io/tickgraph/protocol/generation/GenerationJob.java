package io.tickgraph.protocol.generation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.graph.ShardStatistics;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.LiveNodes;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.blob.BlobCatalog;
import io.tickgraph.protocol.blob.ReplicaSets;
import io.tickgraph.storage.BlobRef;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Assigns the shards of one graph to one worker per machine, then replicates them. The job learns from the workers what
 * they have generated, so another coordinator can continue it. A shard that loses its last copy is generated again.
 */
final class GenerationJob {
    private static final long RESPONSE_TIMEOUT_NANOS = 5 * SECOND_NANOS;
    private static final long MIN_STRAGGLER_NANOS = 10 * SECOND_NANOS;
    private static final int STRAGGLER_FACTOR = 3;
    private static final int MIN_MACHINE_LIMIT = 64;
    private static final int MAX_REPLICATION_FAILURES = 3;

    private final Environment environment;
    private final LiveNodes nodes;
    private final BlobCatalog catalog;
    private final GeneratorSpec spec;
    private final Map<NodeIdentity, Participant> participants = new LinkedHashMap<>();
    private final Map<Integer, ShardStatistics> statistics = new TreeMap<>();
    private final BitSet storedShards = new BitSet();
    private long longestShardNanos;
    private int replicationFailureCount;
    private boolean isReplicating;
    private boolean isReplicated;

    private final class Participant {
        final NodeIdentity worker;
        final Map<Integer, Long> assignedNanosByShard = new TreeMap<>();
        Optional<GenerationMessage.Status> status = Optional.empty();
        long responseNanos = environment.getNanos();

        Participant(NodeIdentity worker) {
            this.worker = worker;
        }

        boolean isResponsive() {
            return environment.getNanos() - responseNanos < RESPONSE_TIMEOUT_NANOS;
        }

        Optional<String> findFailure() {
            return status.flatMap(GenerationMessage.Status::failure).map(cause -> worker.name() + ": " + cause);
        }

        boolean isUsable() {
            return isResponsive() && findFailure().isEmpty();
        }

        List<ShardStatistics> getStoredShards() {
            return status.map(GenerationMessage.Status::storedShards).orElse(List.of());
        }

        void sendRequest() {
            environment.send(
                    worker.address(), new GenerationMessage.Request(spec, List.copyOf(assignedNanosByShard.keySet())));
        }
    }

    GenerationJob(Environment environment, LiveNodes nodes, BlobCatalog catalog, GeneratorSpec spec) {
        this.environment = environment;
        this.nodes = nodes;
        this.catalog = catalog;
        this.spec = spec;
    }

    static BlobRef getBlob(ShardStatistics shard) {
        return new BlobRef(shard.sha256(), shard.sizeBytes());
    }

    void pollWorkers() {
        List<NodeIdentity> workers = selectParticipants();
        participants.keySet().retainAll(Set.copyOf(workers));
        workers.forEach(worker -> participants.computeIfAbsent(worker, Participant::new));
        statistics.forEach((shard, entry) ->
                storedShards.set(shard, !catalog.getHolderNames(getBlob(entry)).isEmpty()));
        // A worker's status precedes its inventory.
        participants.values().forEach(this::recordStoredShards);
        assignShards();
        participants.values().forEach(Participant::sendRequest);
        if (storedShards.cardinality() < spec.shardCount()) {
            isReplicated = false;
            replicationFailureCount = 0;
        } else if (!isReplicated && !isReplicating) {
            isReplicating = true;
            catalog.replicateBlobs(
                    statistics.values().stream().map(GenerationJob::getBlob).toList(), succeeded -> {
                        isReplicating = false;
                        isReplicated = succeeded;
                        replicationFailureCount = succeeded ? 0 : replicationFailureCount + 1;
                    });
        }
    }

    /** Further machines would get no shard, and only add to the requests of each round. */
    private List<NodeIdentity> selectParticipants() {
        List<NodeIdentity> workers = nodes.getWorkers().stream()
                .filter(worker -> !nodes.getDrainedNames().contains(worker.name()))
                .toList();
        Set<String> machines = workers.stream()
                .map(NodeIdentity::machine)
                .distinct()
                .limit(Math.max(MIN_MACHINE_LIMIT, spec.shardCount()))
                .collect(Collectors.toSet());
        return workers.stream()
                .filter(worker -> machines.contains(worker.machine()))
                .toList();
    }

    void handleStatus(GenerationMessage.Status status) {
        Participant participant = participants.get(status.worker());
        if (participant == null) {
            return;
        }
        boolean hasChanged = !participant.status.equals(Optional.of(status));
        participant.status = Optional.of(status);
        participant.responseNanos = environment.getNanos();
        status.runningShards()
                .forEach(shard -> participant.assignedNanosByShard.putIfAbsent(shard, participant.responseNanos));
        recordStoredShards(participant);
        if (hasChanged) {
            assignShards();
        }
    }

    GenerationProgress getProgress() {
        List<String> failures = participants.values().stream()
                .flatMap(participant -> participant.findFailure().stream())
                .toList();
        if (replicationFailureCount >= MAX_REPLICATION_FAILURES) {
            failures = List.of("Cannot replicate the shards. Check that the workers have free disk space.");
        } else if (failures.size() < participants.size() || storedShards.cardinality() == spec.shardCount()) {
            failures = List.of();
        }
        return new GenerationProgress(
                (int) participants.values().stream()
                        .filter(Participant::isUsable)
                        .count(),
                storedShards.cardinality(),
                (int) statistics.values().stream()
                        .filter(shard -> catalog.isFullyReplicated(List.of(getBlob(shard))))
                        .count(),
                isReplicated ? List.copyOf(statistics.values()) : List.of(),
                failures);
    }

    private void recordStoredShards(Participant participant) {
        for (ShardStatistics shard : participant.getStoredShards()) {
            statistics.put(shard.shard(), shard);
            storedShards.set(shard.shard());
            Long assignedNanos = participant.assignedNanosByShard.remove(shard.shard());
            if (assignedNanos != null) {
                longestShardNanos = Math.max(longestShardNanos, environment.getNanos() - assignedNanos);
            }
        }
    }

    private void assignShards() {
        List<Participant> usable =
                participants.values().stream().filter(Participant::isUsable).toList();
        if (usable.stream().anyMatch(participant -> participant.status.isEmpty())) {
            return; // That worker may hold shards that it generated for another coordinator.
        }
        BitSet coveredShards = findCoveredShards(usable);
        Set<String> machines = new HashSet<>();
        List<Participant> selected = usable.stream()
                .filter(participant -> machines.add(participant.worker.machine()))
                .toList();
        List<String> pool = machines.stream().sorted().toList();
        for (Participant participant : selected) {
            Map<Integer, Long> assigned = participant.assignedNanosByShard;
            // A fast machine may generate twice its share, because replication tops every machine up to three shares.
            int assignmentLimit = Math.min(
                    participant.status.orElseThrow().concurrency(),
                    2 * Math.ceilDiv(spec.shardCount(), selected.size())
                            - participant.getStoredShards().size());
            int previousCount = assigned.size();
            while (assigned.size() < assignmentLimit && coveredShards.cardinality() < spec.shardCount()) {
                int machineIndex = pool.indexOf(participant.worker.machine());
                int shard = IntStream.range(0, spec.shardCount())
                        .filter(index -> !coveredShards.get(index)
                                && ReplicaSets.containsMachine(index, pool.size(), machineIndex))
                        .findFirst()
                        .orElse(coveredShards.nextClearBit(0));
                if (assigned.putIfAbsent(shard, environment.getNanos()) != null) {
                    break; // This worker is the straggler.
                }
                coveredShards.set(shard);
            }
            if (assigned.size() > previousCount) {
                participant.sendRequest();
            }
        }
    }

    /** Returns the shards that are stored, or assigned to one of {@code usable} and not overdue. */
    private BitSet findCoveredShards(List<Participant> usable) {
        long timeoutNanos = longestShardNanos == 0
                ? Long.MAX_VALUE
                : Math.max(MIN_STRAGGLER_NANOS, STRAGGLER_FACTOR * longestShardNanos);
        var coveredShards = (BitSet) storedShards.clone();
        for (Participant participant : usable) {
            participant.assignedNanosByShard.forEach((shard, assignedNanos) -> {
                if (environment.getNanos() - assignedNanos < timeoutNanos) {
                    coveredShards.set(shard);
                }
            });
        }
        return coveredShards;
    }
}
