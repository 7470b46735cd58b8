package io.tickgraph.server.transport;

import io.tickgraph.protocol.Message.Priority;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** What one run has queued in this process, for all peers together. */
final class RunTraffic {
    /** The main job's frames and log records of one tick stay below this; see journal/traffic-pacing.md. */
    static final long MAX_UNPACED_BACKLOG_BYTES = 1 << 20;

    final long runId;

    /** The {@link Pacer}'s virtual time after the run's last chunk. */
    long virtualBytes;

    private final Map<Priority, Flow> flows = new EnumMap<>(Priority.class);
    private long activeUntilNanos;

    /** The run's messages of one traffic class. */
    static final class Flow {
        final RunTraffic run;
        final Priority priority;
        long queuedBytes;
        private long heavyUntilNanos;
        private boolean isPaced;

        private Flow(RunTraffic run, Priority priority, long nowNanos) {
            this.run = run;
            this.priority = priority;
            heavyUntilNanos = nowNanos;
        }

        boolean isPaced() {
            return isPaced;
        }
    }

    RunTraffic(long runId, long nowNanos) {
        this.runId = runId;
        activeUntilNanos = nowNanos;
        for (Priority priority : Priority.values()) {
            flows.put(priority, new Flow(this, priority, nowNanos));
        }
    }

    Flow getFlow(Priority priority) {
        return Objects.requireNonNull(flows.get(priority));
    }

    void recordActivity(long nowNanos) {
        activeUntilNanos = nowNanos + Pacer.RETENTION_NANOS;
    }

    /** Returns whether the run has queued messages, or has recently sent or received batches or log records. */
    boolean isActive(long nowNanos) {
        boolean isActive = nowNanos - activeUntilNanos < 0;
        for (Flow flow : flows.values()) {
            isActive |= flow.queuedBytes > 0;
        }
        return isActive;
    }

    /** On a shared link, bulk data is paced, and so are batches or log records that recently had a large backlog. */
    void classifyFlows(boolean isLinkShared, long nowNanos) {
        for (Flow flow : flows.values()) {
            if (flow.queuedBytes > MAX_UNPACED_BACKLOG_BYTES) {
                flow.heavyUntilNanos = nowNanos + Pacer.RETENTION_NANOS;
            }
            flow.isPaced = isLinkShared
                    && flow.priority != Priority.TICK
                    && (flow.priority == Priority.BULK || nowNanos - flow.heavyUntilNanos < 0);
        }
    }
}
