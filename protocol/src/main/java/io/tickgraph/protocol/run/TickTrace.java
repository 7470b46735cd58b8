package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.placement.ClusterView;
import io.tickgraph.protocol.run.placement.Placement;
import io.tickgraph.protocol.run.placement.ShardAssignment;
import io.tickgraph.protocol.run.placement.WorkerState;
import io.tickgraph.protocol.run.tick.TickMeasurement;
import io.tickgraph.protocol.state.Frontier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs where every worker's time goes in every tick, and every change of health and placement; docs/tracing.md has the
 * format. It is off unless this class's logger is at the level {@code trace}, because it writes about 20 bytes per shard
 * and tick. Turn it on to explain a slow run or to compare migration policies; see journal/planner.md.
 */
final class TickTrace {
    private static final Logger LOGGER = LoggerFactory.getLogger(TickTrace.class);
    private static final long MICROSECOND_NANOS = 1000;

    private final boolean isEnabled = LOGGER.isTraceEnabled();
    private final Environment environment;
    private final long runId;
    private final long epochOffsetNanos;
    private final Map<String, String> lastDescriptions = new HashMap<>();
    private List<ShardAssignment> lastAssignments = List.of();
    private long lastLatenessNanos;
    private List<Line> lines = new ArrayList<>();

    /** {@code text} is evaluated outside the event loop. */
    private record Line(long nanos, Supplier<String> text) {}

    TickTrace(Environment environment, long runId) {
        this.environment = environment;
        this.runId = runId;
        lastLatenessNanos = environment.getNanos() - SECOND_NANOS;
        epochOffsetNanos = environment.getEpochMillis() * MILLISECOND_NANOS - environment.getNanos();
        addLine(environment.getNanos(), () -> "epoch");
    }

    void recordTick(TickMeasurement tick) {
        for (TickMeasurement.Arrival arrival : tick.arrivals()) {
            addLine(tick.releaseNanos() + arrival.elapsedNanos(), () -> describeArrival(arrival));
        }
        long nowNanos = environment.getNanos();
        addLine(
                nowNanos,
                () -> joinFields(
                        "tick", tick.tick(), (nowNanos - tick.releaseNanos()) / MICROSECOND_NANOS, tick.isRerouted()));
    }

    void recordReplays(Report.Status status, Frontier committed) {
        for (Report.ReplicaStatus replica : isEnabled ? status.replicas() : List.<Report.ReplicaStatus>of()) {
            replica.executor()
                    .filter(executor -> executor.tick()
                            < committed.getPosition(replica.shard()).tick())
                    .ifPresent(executor -> addLine(
                            environment.getNanos(),
                            () -> joinFields(
                                    "replay",
                                    replica.shard(),
                                    status.sender().workerName(),
                                    executor.loadedTick(),
                                    executor.tick())));
        }
    }

    void recordCommit(int tick) {
        addLine(environment.getNanos(), () -> joinFields("commit", tick));
    }

    void recordPlan(ClusterView view, Placement placement, long durationNanos) {
        if (!isEnabled) {
            return;
        }
        for (WorkerState worker : view.getWorkers()) {
            String text = joinFields(
                    "worker",
                    worker.name(),
                    worker.resources().coreCount(),
                    worker.health().isAvailable(),
                    worker.health().liveness(),
                    worker.health().impairments());
            if (!text.equals(lastDescriptions.put(worker.name(), text))) {
                addLine(view.nowNanos(), () -> text);
            }
        }
        if (view.nowNanos() - lastLatenessNanos >= SECOND_NANOS) {
            lastLatenessNanos = view.nowNanos();
            addLine(view.nowNanos(), () -> describeLateness(view));
        }
        for (ShardAssignment assignment : placement.shards()) {
            if (lastAssignments.isEmpty()
                    || !lastAssignments.get(assignment.shard()).members().equals(assignment.members())) {
                addLine(view.nowNanos(), () -> describeAssignment(view, assignment));
            }
        }
        lastAssignments = placement.shards();
        addLine(view.nowNanos(), () -> joinFields("plan", durationNanos / MICROSECOND_NANOS));
    }

    void flushLines() {
        List<Line> flushed = lines;
        if (!flushed.isEmpty()) {
            lines = new ArrayList<>();
            environment.submit(
                    Environment.Lane.BACKGROUND,
                    () -> writeLines(flushed),
                    _ -> {},
                    failure -> LOGGER.warn("Cannot write the trace of runId={}", runId, failure));
        }
    }

    private void addLine(long nanos, Supplier<String> text) {
        if (isEnabled) {
            if (lines.isEmpty()) {
                environment.schedule(SECOND_NANOS / 4, this::flushLines);
            }
            lines.add(new Line(nanos, text));
        }
    }

    private int writeLines(List<Line> flushed) {
        LOGGER.trace(
                "{}",
                flushed.stream()
                        .map(line -> joinFields(
                                "\n@trace",
                                runId,
                                (line.nanos() + epochOffsetNanos) / MICROSECOND_NANOS,
                                line.text().get()))
                        .collect(Collectors.joining()));
        return flushed.size();
    }

    private static String describeArrival(TickMeasurement.Arrival arrival) {
        Report.TickReport report = arrival.report();
        String shards = report.shards().stream()
                .map(shard -> shard.shard() + ":" + shard.earlyNanos() / MICROSECOND_NANOS + ":"
                        + shard.lateNanos() / MICROSECOND_NANOS + ":" + shard.workUnits())
                .collect(Collectors.joining(" "));
        return joinFields(
                "report",
                report.tick(),
                arrival.getWorkerName(),
                arrival.elapsedNanos() / MICROSECOND_NANOS,
                report.exchangeNanos() / MICROSECOND_NANOS,
                report.computeNanos() / MICROSECOND_NANOS,
                report.encodeNanos() / MICROSECOND_NANOS,
                shards);
    }

    private static String describeLateness(ClusterView view) {
        return view.getWorkers().stream()
                .map(worker -> (long) view.load().getTimerLatenessNanos(worker.name()) / MICROSECOND_NANOS + ":"
                        + worker.name())
                .collect(Collectors.joining(" ", "lateness ", ""));
    }

    private static String describeAssignment(ClusterView view, ShardAssignment assignment) {
        int shard = assignment.shard();
        String members = assignment.members().stream()
                .map(member -> member.role() + ":"
                        + view.getWorker(member).getReplica(shard).checkpointTick() + ":" + member.workerName())
                .collect(Collectors.joining(" "));
        return joinFields(
                "shard",
                shard,
                view.getSize(shard).topologyBytes(),
                view.getSize(shard).stateBytes(),
                members);
    }

    private static String joinFields(Object... fields) {
        return Arrays.stream(fields).map(String::valueOf).collect(Collectors.joining(" "));
    }
}
