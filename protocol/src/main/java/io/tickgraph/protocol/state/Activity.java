package io.tickgraph.protocol.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Where and how a run executes. No guarantee depends on it: clients display it, and a new coordinator starts from it.
 *
 * @param workerNames the workers among which the run spreads its shards
 * @param shards empty until the first placement
 * @param recoveryCounts the takeovers of each shard
 * @param events the most recent events, oldest first
 * @param waitReason the shard for which a released tick has waited long, or an empty string
 * @param delayMeter empty until a commit has had a {@link Pace}
 * @param awaitsMemory whether a primary needs the memory of other runs' standbys to leave a drained or faulty worker
 * @param examinedWorkerNames while a shard has no replica, the drained workers that have reported none of such a shard
 */
public record Activity(
        List<String> workerNames,
        List<ShardLayout> shards,
        int[] recoveryCounts,
        List<RunEvent> events,
        TickTimings timings,
        String waitReason,
        Optional<DelayMeter> delayMeter,
        boolean awaitsMemory,
        List<String> examinedWorkerNames) {
    private static final int MAX_EVENT_COUNT = 4096;

    /**
     * The processes of one shard.
     *
     * @param worker its primary executor, or an empty string
     * @param replicas the workers that hold a current replica, including {@code worker}
     */
    public record ShardLayout(String worker, List<String> replicas, int checkpointTick) {}

    static Activity createEmpty(int shardCount) {
        return new Activity(
                List.of(),
                List.of(),
                new int[shardCount],
                List.of(),
                TickTimings.ZERO,
                "",
                Optional.empty(),
                false,
                List.of());
    }

    Activity withLayout(
            List<String> newWorkerNames, List<ShardLayout> newShards, String newWaitReason, boolean newAwaitsMemory) {
        return new Activity(
                newWorkerNames,
                newShards,
                recoveryCounts,
                events,
                timings,
                newWaitReason,
                delayMeter,
                newAwaitsMemory,
                List.of());
    }

    Activity withExaminedWorkers(List<String> names) {
        return new Activity(
                workerNames, shards, recoveryCounts, events, timings, waitReason, delayMeter, awaitsMemory, names);
    }

    /** Returns the number of events, at the end of {@code events}, after which the run has not yet committed a tick. */
    public int countPendingEvents() {
        return delayMeter.map(DelayMeter::pendingEventCount).orElse(0);
    }

    Activity withEvents(List<RunEvent> newEvents) {
        return new Activity(
                workerNames,
                shards,
                recoveryCounts,
                newEvents,
                timings,
                waitReason,
                Optional.empty(),
                awaitsMemory,
                examinedWorkerNames);
    }

    Activity addTimings(TickTimings added) {
        return new Activity(
                workerNames,
                shards,
                recoveryCounts,
                events,
                timings.addTimings(added),
                waitReason,
                delayMeter,
                awaitsMemory,
                examinedWorkerNames);
    }

    /** Takes the pace of a commit, which may end an interruption. */
    Activity recordPace(Pace pace) {
        if (delayMeter.isPresent() && !delayMeter.get().isRecovered(events, pace)) {
            return this;
        }
        return new Activity(
                workerNames,
                shards,
                recoveryCounts,
                delayMeter.map(meter -> meter.assignDelay(events, pace)).orElse(events),
                timings,
                waitReason,
                Optional.of(new DelayMeter(pace, 0)),
                awaitsMemory,
                examinedWorkerNames);
    }

    Activity addEvents(List<RunEvent> added) {
        boolean hasRestart = added.stream().anyMatch(event -> event.type() == RunEvent.Type.RESTART);
        return (hasRestart ? convertLastFailover() : this)
                .appendEvents(added.stream()
                        .filter(event -> event.type() != RunEvent.Type.RESTART)
                        .toList());
    }

    /** The leader records a failover before the run's new coordinator learns that the workers have restarted too. */
    private Activity convertLastFailover() {
        var converted = new ArrayList<>(events);
        int index = events.stream().map(RunEvent::type).toList().lastIndexOf(RunEvent.Type.FAILOVER);
        if (index >= 0) {
            RunEvent failover = events.get(index);
            converted.set(
                    index,
                    new RunEvent(
                            failover.epochMillis(),
                            RunEvent.Type.RESTART,
                            -1,
                            failover.fromTick(),
                            failover.toTick(),
                            "",
                            "of the coordinator and the workers",
                            failover.delay()));
        }
        return new Activity(
                workerNames,
                shards,
                recoveryCounts,
                List.copyOf(converted),
                timings,
                waitReason,
                delayMeter,
                awaitsMemory,
                examinedWorkerNames);
    }

    private Activity appendEvents(List<RunEvent> added) {
        int[] counts = recoveryCounts.clone();
        added.stream()
                .filter(event -> event.type() == RunEvent.Type.TAKEOVER)
                .forEach(event -> counts[event.shard()]++);
        int excessCount = Math.max(0, events.size() + added.size() - MAX_EVENT_COUNT);
        return new Activity(
                workerNames,
                shards,
                counts,
                Stream.concat(events.stream(), added.stream()).skip(excessCount).toList(),
                timings,
                waitReason,
                delayMeter.map(meter -> meter.addEvents(added, MAX_EVENT_COUNT)),
                awaitsMemory,
                examinedWorkerNames);
    }
}
