package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static io.tickgraph.protocol.run.placement.WorkerState.ReplicaState.NO_TICK;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.ProtocolSettings;
import io.tickgraph.protocol.run.health.WorkerHealth;
import io.tickgraph.protocol.run.health.WorkerHealth.Liveness;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All workers have failed, one by one and without confirming a further placement. They return without executors. */
class MassRestartPlanningTest {
    private static final int WORKER_COUNT = 8;
    private static final int SHARD_COUNT = 256;
    private static final int CHECKPOINT_TICK = 100;
    private static final int COMMITTED_TICK = 200;
    private static final ShardSize SIZE = new ShardSize(16 << 20, 1 << 20, 1000, 1000, false);

    private final Map<String, WorkerHealth> healths = new TreeMap<>();
    private Placement placement;
    private long nowNanos;
    private int nextVersion = 1;

    MassRestartPlanningTest() {
        IntStream.range(0, WORKER_COUNT).forEach(index -> setLiveness(index, Liveness.RESPONSIVE));
        ClusterView view = createView();
        var shards = new ArrayList<ShardAssignment>();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            List<String> names = listHolderNames(shard);
            shards.add(ShardAssignment.createEmpty(shard)
                    .withRole(names.get(0), ReplicaRole.PRIMARY, view)
                    .withRole(names.get(1), ReplicaRole.STORAGE, view)
                    .withRole(names.get(2), ReplicaRole.STORAGE, view));
        }
        placement = new Placement(shards);
        nowNanos = 100 * SECOND_NANOS;
        for (int index = 0; index < WORKER_COUNT; index++) {
            setLiveness(index, Liveness.FAILED);
            planAfter(10 * MILLISECOND_NANOS);
        }
        planAfter(3 * SECOND_NANOS);
    }

    @Test
    void spreadsReplaysOverAllReturnedWorkers() {
        returnWorkers(WORKER_COUNT);

        for (String name : healths.keySet()) {
            long executorCount = countMembers(
                    member -> member.workerName().equals(name) && member.role().hasExecutor());
            assertTrue(
                    executorCount <= 1.25 * SHARD_COUNT / WORKER_COUNT, name + " has executorCount=" + executorCount);
        }
        assertEquals(SHARD_COUNT, countMembers(member -> member.role().hasExecutor()));
    }

    @Test
    void detectsRestart() {
        returnWorkers(WORKER_COUNT);

        assertTrue(createView().isRestarting(placement));
        assertFalse(createView().isRestarting(Placement.createEmpty(SHARD_COUNT)));
    }

    @Test
    void stopsMovingReplays() {
        returnWorkers(WORKER_COUNT);
        Placement expected = planAfter(30 * MILLISECOND_NANOS).placement();

        assertEquals(expected, planAfter(30 * MILLISECOND_NANOS).placement());
    }

    @Test
    void copiesNoShardWhileWorkersReturn() {
        returnWorkers(WORKER_COUNT);

        assertEquals(0, countMembers(member -> member.firstVersion() > 1));
    }

    @Test
    void copiesNoShardIfWorkersReturnAfterFirstPlanOfEpoch() {
        placement = Placement.createEmpty(SHARD_COUNT);
        returnWorkers(WORKER_COUNT);

        for (ShardAssignment assignment : placement.shards()) {
            assertEquals(
                    listHolderNames(assignment.shard()).stream().sorted().toList(),
                    assignment.members().stream()
                            .map(ShardMember::workerName)
                            .sorted()
                            .toList());
        }
    }

    @Test
    void replacesWorkersThatDoNotReturn() {
        returnWorkers(3);
        assertEquals(
                Set.of(Stall.Resource.REPLICA, Stall.Resource.MACHINE),
                planAfter(SECOND_NANOS).shortages().keySet());
        assertEquals(0, countMembers(member -> member.firstVersion() > 1));

        assertEquals(
                Set.of(Stall.Resource.REPLICA),
                planAfter(20 * SECOND_NANOS).shortages().keySet());
    }

    private void returnWorkers(int workerCount) {
        for (int index = 0; index < workerCount; index++) {
            setLiveness(index, Liveness.RESPONSIVE);
            for (int planCount = 0; planCount < 5; planCount++) {
                planAfter(200 * MILLISECOND_NANOS);
            }
        }
    }

    private void setLiveness(int workerIndex, Liveness liveness) {
        healths.put("worker-" + workerIndex, new WorkerHealth(liveness, nowNanos, Set.of()));
    }

    private Planner.Plan planAfter(long delayNanos) {
        nowNanos += delayNanos;
        nextVersion++;
        Planner.Plan plan = Planner.planPlacement(
                createView(), placement, new Planner.Options(Optional.empty(), true, false, Optional.empty()));
        placement = plan.placement();
        return plan;
    }

    private long countMembers(Predicate<ShardMember> condition) {
        return placement.shards().stream()
                .flatMap(assignment -> assignment.members().stream())
                .filter(condition)
                .count();
    }

    private static List<String> listHolderNames(int shard) {
        int distance = 1 + shard / WORKER_COUNT % 3;
        return IntStream.range(0, 3)
                .mapToObj(copy -> "worker-" + (shard + copy * distance) % WORKER_COUNT)
                .toList();
    }

    private ClusterView createView() {
        var resources = new WorkerState.Resources(2, 1L << 40, 1L << 40, 1L << 40, 1L << 40, true);
        var replica = new WorkerState.ReplicaState(
                COMMITTED_TICK, COMMITTED_TICK, CHECKPOINT_TICK, NO_TICK, NO_TICK, true, false);
        List<List<String>> holderNames = IntStream.range(0, SHARD_COUNT)
                .mapToObj(MassRestartPlanningTest::listHolderNames)
                .toList();
        var workers = new TreeMap<String, WorkerState>();
        healths.forEach((name, health) -> {
            var replicas = new HashMap<Integer, WorkerState.ReplicaState>();
            IntStream.range(0, SHARD_COUNT)
                    .filter(shard -> holderNames.get(shard).contains(name))
                    .forEach(shard -> replicas.put(shard, replica));
            workers.put(name, new WorkerState(name, name, "", true, health, resources, 1, replicas));
        });
        return new ClusterView(
                nowNanos,
                nextVersion,
                ProtocolSettings.DEFAULTS.placement(),
                new ClusterView.Requirements(2, VerificationPolicy.SAMPLED, Lifecycle.Suspension.NONE),
                Collections.nCopies(
                        SHARD_COUNT, new ClusterView.ShardView(SIZE, COMMITTED_TICK, COMMITTED_TICK, COMMITTED_TICK)),
                workers,
                new LoadMonitor(Collections.nCopies(SHARD_COUNT, SIZE), 0).getEstimate(),
                new ClusterView.Blobs(holderNames, false, Map.of()));
    }
}
