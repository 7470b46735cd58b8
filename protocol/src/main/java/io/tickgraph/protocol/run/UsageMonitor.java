package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.directory.NodeDirectory;
import io.tickgraph.protocol.run.placement.ReserveRule;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.RunState;
import java.util.Set;
import java.util.stream.Collectors;

/** Observes what {@link ReserveRule} needs to decide whether CPU time is spare. */
final class UsageMonitor {
    /**
     * The tick time follows a decrease at once, and doubles in this time at most. Ticks that a fault has slowed would otherwise
     * start reserves, which slow them further; see journal/reserves.md.
     */
    private static final double DOUBLING_NANOS = 120.0 * SECOND_NANOS;

    private final NodeDirectory directory;
    private final long runId;
    private ReserveRule.Usage usage = new ReserveRule.Usage(0, Set.of());
    private long lastUpdateNanos;

    UsageMonitor(NodeDirectory directory, long runId) {
        this.directory = directory;
        this.runId = runId;
    }

    ReserveRule.Usage getUsage() {
        return usage;
    }

    /** {@code tickNanos} is the recent time per tick, or 0 if no tick has completed. */
    void updateUsage(ClusterState cluster, long tickNanos, long nowNanos) {
        double maxTickNanos = usage.tickNanos() == 0
                ? Double.POSITIVE_INFINITY
                : (double) usage.tickNanos()
                        * StrictMath.pow(2, (double) (nowNanos - lastUpdateNanos) / DOUBLING_NANOS);
        lastUpdateNanos = nowNanos;
        usage = new ReserveRule.Usage(Math.min(tickNanos, (long) maxTickNanos), findSharedMachines(cluster));
    }

    /** Returns the machines of the other runs that are executing. */
    private Set<String> findSharedMachines(ClusterState cluster) {
        return cluster.getLiveRuns().stream()
                .filter(run -> run.id() != runId && run.lifecycle().getState() == RunState.RUNNING)
                .flatMap(run -> run.activity().workerNames().stream())
                .distinct()
                .flatMap(name -> directory.findWorker(name).stream())
                .map(worker -> worker.identity().machine())
                .collect(Collectors.toUnmodifiableSet());
    }
}
