package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.ProtocolSettings;
import io.tickgraph.protocol.run.health.WorkerHealth;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Plans a synthetic large run, so that the JVM has linked and compiled the planner before a run's first commit or a failover
 * waits for it. See journal/reserves.md.
 */
public final class PlannerWarmUp {
    private static final int SHARD_COUNT = 256;
    private static final int WORKER_COUNT = 32;
    private static final int WORKERS_PER_SET = 4;
    private static final int ROUND_COUNT = 4;
    private static final long AMPLE_BYTES = 1L << 40;
    private static final ShardSize SHARD_SIZE = new ShardSize(32 << 20, 4 << 20, 64 << 20, 16 << 20, false);

    private PlannerWarmUp() {}

    /** Plans a start, and then a failover during which a primary has failed. Returns the last plan. May run on any thread. */
    public static Planner.Plan planSyntheticRuns() {
        for (int round = 1; ; round++) {
            Placement empty = Placement.createEmpty(SHARD_COUNT);
            Placement first = planPlacement(createView(empty, -1, ""), empty).placement();
            ClusterView view = createView(first, round, first.getPrimaryName(round));
            Planner.Plan plan = planPlacement(view, Planner.adoptReplicas(view, first::getPrimaryName));
            if (round == ROUND_COUNT) {
                return plan;
            }
        }
    }

    private static Planner.Plan planPlacement(ClusterView view, Placement previous) {
        var options = new Planner.Options(Optional.empty(), true, true, Optional.of(MigrationPolicy.DEFAULT));
        return ReserveRule.planWithReserves(view, previous, options, new ReserveRule.Usage(0, Set.of()));
    }

    /** Returns the view in which the members of {@code placement} have reached {@code tick}. */
    private static ClusterView createView(Placement placement, int tick, String failedName) {
        var workers = new TreeMap<String, WorkerState>();
        for (int index = 0; index < WORKER_COUNT; index++) {
            String name = formatName(index);
            var liveness = name.equals(failedName) ? WorkerHealth.Liveness.FAILED : WorkerHealth.Liveness.RESPONSIVE;
            var resources = new WorkerState.Resources(2, AMPLE_BYTES, AMPLE_BYTES, AMPLE_BYTES, AMPLE_BYTES, true);
            var health = new WorkerHealth(liveness, 0, Set.of());
            workers.put(
                    name,
                    new WorkerState(name, name, "", true, health, resources, 1, mapReplicas(placement, name, tick)));
        }
        List<List<String>> holders = IntStream.range(0, SHARD_COUNT)
                .mapToObj(PlannerWarmUp::listHolders)
                .toList();
        return new ClusterView(
                SECOND_NANOS,
                1,
                ProtocolSettings.DEFAULTS.placement(),
                new ClusterView.Requirements(
                        Submission.COMMIT_COPY_COUNT, VerificationPolicy.PREFERRED, Lifecycle.Suspension.NONE),
                Collections.nCopies(SHARD_COUNT, new ClusterView.ShardView(SHARD_SIZE, tick, tick, tick)),
                workers,
                new LoadMonitor(Collections.nCopies(SHARD_COUNT, SHARD_SIZE), 0).getEstimate(),
                new ClusterView.Blobs(holders, false, Map.of()));
    }

    private static Map<Integer, WorkerState.ReplicaState> mapReplicas(
            Placement placement, String workerName, int tick) {
        var replicas = new HashMap<Integer, WorkerState.ReplicaState>();
        for (ShardAssignment assignment : placement.shards()) {
            assignment.findMemberOn(workerName).ifPresent(member -> {
                int executorTick = member.role().hasExecutor() ? tick : WorkerState.ReplicaState.NO_TICK;
                replicas.put(
                        assignment.shard(),
                        new WorkerState.ReplicaState(tick, tick, -1, -1, executorTick, true, false));
            });
        }
        return replicas;
    }

    private static List<String> listHolders(int shard) {
        int firstIndex = shard * WORKERS_PER_SET % WORKER_COUNT;
        return IntStream.range(0, Submission.FULL_REPLICA_COUNT)
                .mapToObj(copy -> formatName(firstIndex + (shard / WORKER_COUNT + copy) % WORKERS_PER_SET))
                .toList();
    }

    private static String formatName(int workerIndex) {
        return "worker-" + workerIndex;
    }
}
