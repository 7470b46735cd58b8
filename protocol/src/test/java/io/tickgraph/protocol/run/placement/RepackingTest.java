package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.run.placement.WorkerState.ReplicaState.NO_TICK;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.ProtocolSettings;
import io.tickgraph.protocol.run.health.WorkerHealth;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers with a machine each, which carry out every placement before the next plan. */
class RepackingTest {
    private static final int COMMITTED_TICK = 4;
    private static final int MAX_PLAN_COUNT = 6;

    private final List<ShardSize> sizes = new ArrayList<>();
    private List<String> workerNames = List.of();
    private long workerMemoryBytes;
    private long workerDiskBytes = 1L << 30;
    private boolean verifiesAll;
    private int committedTick = -1;
    private long shardReadCount;
    private Placement placement = Placement.createEmpty(0);

    @ParameterizedTest
    @CsvSource({"6, 4", "9, 6", "12, 8"})
    void placesAllStandbysOnFullWorkers(int shardCount, long executorsPerWorker) {
        verifiesAll = true;
        workerMemoryBytes = executorsPerWorker;
        addShards(shardCount, 1);
        // The names break the ties of the placement.
        for (int variant = 0; variant < 20; variant++) {
            workerNames = List.of("a" + variant, "b" + variant, "c" + variant);
            placement = Placement.createEmpty(shardCount);
            assertTrue(planUntilOperational(), placement.toString());
        }
    }

    /** With more than three workers, some executors move to a worker without a replica. */
    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void movesSmallPrimariesForALargeShard(int workerCount) {
        spreadSmallShards(workerCount, 69);
        assertTrue(planUntilOperational(), placement.toString());
    }

    @Test
    void movesNothingIfTheLargeShardWouldStillNotFit() {
        spreadSmallShards(2, 78);
        workerMemoryBytes = 77;
        List<String> primaryNames = listPrimaryNames();
        assertFalse(planUntilOperational());
        assertEquals(primaryNames, listPrimaryNames());
    }

    /** A replica takes 1,000 bytes, and its replacement needs as many. */
    @Test
    void placesTwoReplicasOfEveryShardBeforeAnyThird() {
        workerNames = List.of("a", "b", "c");
        workerMemoryBytes = 100;
        workerDiskBytes = 11_000;
        addShards(12, 1);
        placement = Placement.createEmpty(12);
        assertTrue(planUntilOperational(), placement.toString());
        assertTrue(planUntilOperational(), placement.toString());
        assertEquals(
                30,
                placement.shards().stream()
                        .mapToInt(assignment -> assignment.members().size())
                        .sum());
    }

    /** Each worker executes 36 of its 78 bytes. Shard 0 has replicas, but no primary. */
    private void spreadSmallShards(int workerCount, long largeShardBytes) {
        workerNames = IntStream.range(0, workerCount)
                .mapToObj(index -> "worker-" + index)
                .toList();
        workerMemoryBytes = 78;
        committedTick = COMMITTED_TICK;
        addShards(1, largeShardBytes);
        addShards(6 * workerCount, 6);
        placement = Placement.createEmpty(sizes.size());
        ClusterView view = createView();
        placement = new Placement(placement.shards().stream()
                .map(empty -> {
                    ShardAssignment assignment = empty;
                    for (int copy = 0; copy < Math.min(3, workerCount); copy++) {
                        ReplicaRole role = copy == 0 && empty.shard() > 0 ? ReplicaRole.PRIMARY : ReplicaRole.STORAGE;
                        assignment =
                                assignment.withRole(workerNames.get((empty.shard() + copy) % workerCount), role, view);
                    }
                    return assignment;
                })
                .toList());
    }

    /** The coordinator's event loop repeats this plan for as long as the run is paused. */
    @Test
    void plansRunThatLacksMemoryInLinearTime() {
        int shardCount = 1024;
        workerNames = List.of("a", "b", "c");
        workerMemoryBytes = shardCount / 6;
        addShards(shardCount, 1);
        placement = Placement.createEmpty(shardCount);
        var options = new Planner.Options(Optional.empty(), true, true, Optional.empty());
        placement = Planner.planPlacement(createView(), placement, options).placement();
        shardReadCount = 0;

        assertFalse(Planner.planPlacement(createView(), placement, options).isOperational());

        assertTrue(shardReadCount < 200L * shardCount, "shardReadCount=" + shardReadCount);
    }

    private void addShards(int shardCount, long memoryBytes) {
        sizes.addAll(Collections.nCopies(shardCount, new ShardSize(1000, 1000, memoryBytes, 1000, false)));
    }

    private List<String> listPrimaryNames() {
        return placement.shards().stream()
                .map(assignment ->
                        assignment.findPrimary().map(ShardMember::workerName).orElse(""))
                .toList();
    }

    private boolean planUntilOperational() {
        for (int round = 0; round < MAX_PLAN_COUNT; round++) {
            Planner.Plan plan = Planner.planPlacement(
                    createView(), placement, new Planner.Options(Optional.empty(), true, true, Optional.empty()));
            placement = plan.placement();
            for (WorkerState worker : createView().getWorkers()) {
                long usedBytes = worker.replicas().entrySet().stream()
                        .filter(entry -> entry.getValue().hasExecutor())
                        .mapToLong(entry -> sizes.get(entry.getKey()).memoryBytes())
                        .sum();
                assertTrue(usedBytes <= workerMemoryBytes, worker.name() + " has usedBytes=" + usedBytes);
            }
            if (plan.isOperational()) {
                return true;
            }
        }
        return false;
    }

    private ClusterView createView() {
        var workers = new TreeMap<String, WorkerState>();
        for (String name : workerNames) {
            var replicas = new HashMap<Integer, WorkerState.ReplicaState>();
            for (ShardAssignment assignment : placement.shards()) {
                assignment.findMemberOn(name).ifPresent(member -> {
                    int executorTick = member.role().hasExecutor() ? committedTick : NO_TICK;
                    replicas.put(
                            assignment.shard(),
                            new WorkerState.ReplicaState(
                                    committedTick, committedTick, -1, -1, executorTick, true, false));
                });
            }
            var health = new WorkerHealth(WorkerHealth.Liveness.RESPONSIVE, 0, Set.of());
            var resources =
                    new WorkerState.Resources(1, workerMemoryBytes, workerMemoryBytes, 1L << 30, workerDiskBytes, true);
            workers.put(name, new WorkerState(name, name, "", true, health, resources, 1, replicas));
        }
        return new ClusterView(
                0,
                1,
                ProtocolSettings.DEFAULTS.placement(),
                new ClusterView.Requirements(
                        2,
                        verifiesAll ? VerificationPolicy.TWO_MACHINES : VerificationPolicy.SAMPLED,
                        Lifecycle.Suspension.NONE),
                new AbstractList<>() {
                    @Override
                    public ClusterView.ShardView get(int shard) {
                        shardReadCount++;
                        return new ClusterView.ShardView(sizes.get(shard), committedTick, committedTick, committedTick);
                    }

                    @Override
                    public int size() {
                        return sizes.size();
                    }
                },
                workers,
                new LoadMonitor(sizes, 0).getEstimate(),
                new ClusterView.Blobs(Collections.nCopies(sizes.size(), workerNames), false, Map.of()));
    }
}
