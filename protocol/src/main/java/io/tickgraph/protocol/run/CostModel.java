package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.state.GraphRecord;
import java.util.Arrays;

/** Estimates how long a worker takes for a tick, from the measured work of shards and speed of workers. */
final class CostModel {
    /** Applied about once a second. */
    private static final double DECAY = 0.9;

    /** A worker's measured speed counts fully only well beyond this much execution time; less is mostly noise. */
    private static final double PRIOR_BUSY_NANOS = 200.0 * MILLISECOND_NANOS;

    /** The part of a shard's work that runs on the worker's event loop, however many cores are idle. */
    private static final double SERIAL_FRACTION = 0.05;

    /** The CPU time of exchanging one tick's frames with one peer. Only a worker without primaries is spared it. */
    private static final double EXCHANGE_NANOS_PER_PEER = 0.4 * MILLISECOND_NANOS;

    private final Assignments assignments;
    private final WorkerLinks links;
    private final double[] shardWork;
    private double medianNanosPerWorkUnit = 1;
    private double exchangeWork;

    CostModel(GraphRecord graph, Assignments assignments, WorkerLinks links) {
        this.assignments = assignments;
        this.links = links;
        shardWork = graph.shards().stream()
                .mapToDouble(blob -> blob.sizeBytes() / 16.0)
                .toArray();
    }

    void addWork(int shard, long workUnits) {
        shardWork[shard] += (double) workUnits;
    }

    void ageMeasurements() {
        Arrays.setAll(shardWork, shard -> shardWork[shard] * DECAY + 1);
        double[] rates = links.getAll().stream()
                .filter(link -> link.workUnits > 1 && link.busyNanos > 1)
                .mapToDouble(link -> link.busyNanos / link.workUnits)
                .sorted()
                .toArray();
        if (rates.length > 0) {
            medianNanosPerWorkUnit = rates[(rates.length - 1) / 2];
            exchangeWork = (rates.length - 1) * EXCHANGE_NANOS_PER_PEER / medianNanosPerWorkUnit;
        }
        for (WorkerLink link : links.getAll()) {
            // The speed of a worker without executors cannot be measured, so it is forgotten slowly.
            double decay = link.members.stream().anyMatch(member -> member.role == Role.PRIMARY) ? DECAY : 0.98;
            link.busyNanos *= decay;
            link.workUnits *= decay;
        }
    }

    /** Returns the relative tick time of {@code link} once the pending migrations are done. */
    double estimateTime(WorkerLink link) {
        return estimateTimeWith(link, -1);
    }

    /** Returns whether {@code shard} has at least half the mean work of the primaries on {@code link}. */
    boolean isSignificant(WorkerLink link, int shard) {
        return 2 * shardWork[shard]
                >= link.members.stream()
                        .filter(this::isFuturePrimary)
                        .mapToDouble(member -> shardWork[member.shard])
                        .average()
                        .orElse(0);
    }

    /** Returns that time if {@code addedShard}, unless it is -1, also runs on {@code link}. */
    double estimateTimeWith(WorkerLink link, int addedShard) {
        double slowness =
                (link.busyNanos + PRIOR_BUSY_NANOS) / (link.workUnits * medianNanosPerWorkUnit + PRIOR_BUSY_NANOS);
        return slowness * estimateLoadWith(link, addedShard);
    }

    /** Returns the tick time that {@code link} would have at the median speed. */
    double estimateLoad(WorkerLink link) {
        return estimateLoadWith(link, -1);
    }

    private double estimateLoadWith(WorkerLink link, int addedShard) {
        double totalWork = addedShard < 0 ? 0 : shardWork[addedShard];
        double largestWork = totalWork;
        for (Member member : link.members) {
            if (member.shard != addedShard && isFuturePrimary(member)) {
                totalWork += shardWork[member.shard];
                largestWork = Math.max(largestWork, shardWork[member.shard]);
            }
        }
        int coreCount = link.view.capacity().coreCount();
        return totalWork == 0
                ? 0
                : Math.max(totalWork / coreCount, largestWork) + SERIAL_FRACTION * totalWork + exchangeWork / coreCount;
    }

    boolean isFuturePrimary(Member member) {
        return member.isSuccessor
                || (member.role == Role.PRIMARY
                        && assignments
                                        .shards
                                        .get(member.shard)
                                        .findMember(other -> other.isSuccessor && other.link.isAvailable)
                                == null);
    }
}
