package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.run.placement.WorkerState.ReplicaState.NO_TICK;

import io.tickgraph.protocol.ProtocolSettings;
import io.tickgraph.protocol.run.health.WorkerHealth;
import io.tickgraph.protocol.run.health.WorkerHealth.Impairment;
import io.tickgraph.protocol.run.health.WorkerHealth.Liveness;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One shard whose committed tick is {@link #COMMITTED_TICK}, on workers with a machine each. A name is a letter and the rack. */
public final class PlannerFixture {
    public static final int COMMITTED_TICK = 4;

    public Placement placement = Placement.createEmpty(1);
    public long nowNanos;
    int requiredTick = COMMITTED_TICK;
    boolean isHeavy;
    VerificationPolicy policy = VerificationPolicy.SAMPLED;
    Map<Integer, BlobRef> snapshots = Map.of();
    Lifecycle.Suspension suspension = Lifecycle.Suspension.NONE;
    final Set<String> namesWithoutMemory = new HashSet<>();
    final Map<String, LoadEstimate.Speed> speeds = new HashMap<>();
    private final Map<String, WorkerHealth> healths = new TreeMap<>();
    private final Map<String, WorkerState.ReplicaState> replicas = new HashMap<>();

    /** Adds members that are in sync, and have an executor if their role needs one. */
    public void addMembers(ReplicaRole role, String... names) {
        for (String name : names) {
            setReplica(name, COMMITTED_TICK, role.hasExecutor() ? COMMITTED_TICK : NO_TICK);
            setRole(name, role);
        }
    }

    public void setReplica(String name, int tick, int executorTick) {
        healths.putIfAbsent(name, new WorkerHealth(Liveness.RESPONSIVE, nowNanos, Set.of()));
        replicas.put(
                name,
                new WorkerState.ReplicaState(
                        tick, tick >= COMMITTED_TICK ? tick : NO_TICK, -1, -1, executorTick, true, false));
    }

    public void setHealth(String name, Liveness liveness, Impairment... impairments) {
        healths.put(name, new WorkerHealth(liveness, nowNanos, Set.of(impairments)));
    }

    public ClusterView createView() {
        var workers = new TreeMap<String, WorkerState>();
        healths.forEach((name, health) -> {
            var resources = new WorkerState.Resources(
                    1, namesWithoutMemory.contains(name) ? 0 : 1L << 30, 1L << 30, 1L << 30, 1L << 30, true);
            WorkerState.ReplicaState replica = replicas.get(name);
            workers.put(
                    name,
                    new WorkerState(
                            name,
                            name,
                            name.substring(1),
                            true,
                            health,
                            resources,
                            1,
                            replica == null ? Map.of() : Map.of(0, replica)));
        });
        var size = new ShardSize(1000, isHeavy ? 100_000_000 : 1000, 1000, 1000, isHeavy);
        LoadEstimate unmeasured = new LoadMonitor(List.of(size), 0).getEstimate();
        return new ClusterView(
                nowNanos,
                1,
                ProtocolSettings.DEFAULTS.placement(),
                new ClusterView.Requirements(2, policy, suspension),
                List.of(new ClusterView.ShardView(size, COMMITTED_TICK, requiredTick, COMMITTED_TICK + 1)),
                workers,
                new LoadEstimate(unmeasured.shardNanos(), unmeasured.heapBytes(), speeds, 0, 0),
                new ClusterView.Blobs(List.of(List.copyOf(replicas.keySet())), false, snapshots));
    }

    public Planner.Plan planPlacement(Optional<Planner.Audit> audit) {
        Planner.Plan plan = Planner.planPlacement(
                createView(), placement, new Planner.Options(audit, true, true, Optional.of(MigrationPolicy.DEFAULT)));
        placement = plan.placement();
        return plan;
    }

    /** Plans, and describes the members and the shortages. */
    String planRoles() {
        return describePlan(planPlacement(Optional.empty()));
    }

    static String describePlan(Planner.Plan plan) {
        return Stream.concat(
                        plan.placement().shards().getFirst().members().stream()
                                .map(member -> member.workerName() + "=" + member.role())
                                .sorted(),
                        plan.shortages().keySet().stream().map(resource -> "lacks " + resource))
                .collect(Collectors.joining(" "));
    }

    void setRole(String name, ReplicaRole role) {
        placement = new Placement(List.of(placement.shards().getFirst().withRole(name, role, createView())));
    }
}
