package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.run.placement.ReplicaRole.PRIMARY;
import static io.tickgraph.protocol.run.placement.ReplicaRole.RESERVE;
import static io.tickgraph.protocol.run.placement.ReplicaRole.STANDBY;
import static io.tickgraph.protocol.run.placement.ReplicaRole.STORAGE;
import static io.tickgraph.protocol.run.placement.ReplicaRole.SUCCESSOR;
import static io.tickgraph.protocol.run.placement.WorkerState.ReplicaState.NO_TICK;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.ProtocolSettings;
import io.tickgraph.protocol.run.health.WorkerHealth;
import io.tickgraph.protocol.run.health.WorkerHealth.Impairment;
import io.tickgraph.protocol.run.health.WorkerHealth.Liveness;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The decisions about followers that depend on several shards. Every shard has a member on each of three machines with one core. */
class FollowerPlanningTest {
    private static final List<String> NAMES = List.of("a", "b", "c");
    private static final int TICK = 1000;
    private static final double SHARD_NANOS = 10.0 * MILLISECOND_NANOS;

    private final Map<String, WorkerHealth> healthsByName = new HashMap<>();
    private final Map<String, Long> executorLimitsByName = new HashMap<>();
    private final Set<Integer> laggingReserveShards = new HashSet<>();
    private final List<ShardAssignment> shards = new ArrayList<>();
    private double tickNanos = 100 * SHARD_NANOS;

    @Test
    void promotesFollowerThatIsCurrentForAllShards() {
        for (int shard = 0; shard < 4; shard++) {
            addShard(PRIMARY, STANDBY, RESERVE);
        }
        laggingReserveShards.add(3);
        healthsByName.put("a", new WorkerHealth(Liveness.FAILED, 0, Set.of()));
        assertEquals(List.of(PRIMARY, PRIMARY, PRIMARY, PRIMARY), planRolesOf("b"));
    }

    /** The primary and the standby of worker a take two shards' time of each tick. */
    @ParameterizedTest
    @CsvSource({"STORAGE, 3, RESERVE", "STORAGE, 2.2, STORAGE", "RESERVE, 2.2, RESERVE", "RESERVE, 1.8, STORAGE"})
    void startsReserveBesidePrimariesAtLowerLoadThanItStops(
            ReplicaRole role, double shardTimesPerTick, ReplicaRole expectedRole) {
        addShard(PRIMARY, STANDBY, STORAGE);
        addShard(STANDBY, STORAGE, PRIMARY);
        addShard(role, PRIMARY, STANDBY);
        tickNanos = shardTimesPerTick * SHARD_NANOS;
        assertEquals(List.of(PRIMARY, STANDBY, expectedRole), planRolesOf("a"));
    }

    @Test
    void stopsStandbyInThePlanThatGivesItsMemoryToAnEvacuation() {
        addShard(PRIMARY, STORAGE, STORAGE);
        addShard(STORAGE, STANDBY, PRIMARY);
        executorLimitsByName.putAll(Map.of("b", 1L, "c", 1L));
        healthsByName.put("a", new WorkerHealth(Liveness.RESPONSIVE, 0, Set.of(Impairment.DRAINED)));
        assertEquals(List.of(SUCCESSOR, STORAGE), planRolesOf("b"));
    }

    /** {@code roles} are in the order of {@link #NAMES}. */
    private void addShard(ReplicaRole... roles) {
        List<ShardMember> members = NAMES.stream()
                .map(name -> new ShardMember(name, roles[NAMES.indexOf(name)], 0, 1))
                .toList();
        String primaryName = NAMES.get(List.of(roles).indexOf(PRIMARY));
        shards.add(new ShardAssignment(shards.size(), members, primaryName, Optional.empty(), false));
    }

    /** Returns the role of the worker in each shard after the next plan. */
    private List<ReplicaRole> planRolesOf(String workerName) {
        Planner.Plan plan = ReserveRule.planWithReserves(
                createView(),
                new Placement(shards),
                new Planner.Options(Optional.empty(), true, true, Optional.empty()),
                new ReserveRule.Usage((long) tickNanos, Set.of()));
        return plan.placement().shards().stream()
                .map(assignment -> getRole(assignment, workerName))
                .toList();
    }

    private ClusterView createView() {
        var workers = new TreeMap<String, WorkerState>();
        NAMES.forEach(name -> workers.put(name, createWorker(name)));
        var shard = new ClusterView.ShardView(new ShardSize(1000, 1000, 1, 1000, false), TICK, TICK, TICK);
        double[] shardNanos =
                DoubleStream.generate(() -> SHARD_NANOS).limit(shards.size()).toArray();
        return new ClusterView(
                0,
                2,
                ProtocolSettings.DEFAULTS.placement(),
                new ClusterView.Requirements(2, VerificationPolicy.PREFERRED, Lifecycle.Suspension.NONE),
                Collections.nCopies(shards.size(), shard),
                workers,
                new LoadEstimate(shardNanos, new long[shards.size()], Map.of("a", LoadEstimate.Speed.UNMEASURED), 0, 0),
                new ClusterView.Blobs(Collections.nCopies(shards.size(), NAMES), false, Map.of()));
    }

    private WorkerState createWorker(String name) {
        var replicas = new HashMap<Integer, WorkerState.ReplicaState>();
        for (ShardAssignment assignment : shards) {
            ReplicaRole role = getRole(assignment, name);
            int executorTick = role == RESERVE && laggingReserveShards.contains(assignment.shard()) ? 0 : TICK;
            replicas.put(
                    assignment.shard(),
                    new WorkerState.ReplicaState(
                            TICK, TICK, 0, 0, role.hasExecutor() ? executorTick : NO_TICK, true, false));
        }
        long memoryBytes = executorLimitsByName.getOrDefault(name, 100L);
        return new WorkerState(
                name,
                name,
                "",
                true,
                healthsByName.getOrDefault(name, new WorkerHealth(Liveness.RESPONSIVE, 0, Set.of())),
                new WorkerState.Resources(1, memoryBytes, memoryBytes, 1L << 30, 1L << 30, true),
                1,
                replicas);
    }

    private static ReplicaRole getRole(ShardAssignment assignment, String workerName) {
        return assignment.findMemberOn(workerName).orElseThrow().role();
    }
}
