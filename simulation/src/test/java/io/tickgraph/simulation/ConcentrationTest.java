package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Runs on a pool of 16 machines, of which only some should have primaries. */
class ConcentrationTest {
    private static final int SEED_COUNT = Integer.getInteger("wideSeedCount", 2);
    private static final int MACHINE_COUNT = 16;

    private final World world = new World(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(world, Workload.getDefaultModeVariant(Workload.WIDE_VARIANT));
    private final SimulatedClient client = new SimulatedClient(cluster, -1, -1);

    ConcentrationTest() {
        cluster.addFastMachines(MACHINE_COUNT, 1);
        cluster.getHosts().forEach(Host::start);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void movesPrimariesToPunctualMachinesAndFollowersToTheOthers() {
        List<Host> lateWorkers = cluster.workers.subList(0, 3);
        lateWorkers.forEach(this::stallRepeatedly);

        startConcentratedRun();

        lateWorkers.forEach(worker -> assertFalse(getPrimaryNames().contains(worker.name), worker.name));
    }

    @Test
    void replacesMachineThatBecomesLate() {
        startConcentratedRun();
        Host worker = findPrimaryWorker();

        stallRepeatedly(worker);

        waitUntil("the replacement", () -> !getPrimaryNames().contains(worker.name));
        assertTrue(getPrimaryNames().size() <= MACHINE_COUNT / 2, getPrimaryNames()::toString);
        assertTrue(listEvents(RunEvent.Type.TAKEOVER).isEmpty());
    }

    @Test
    void spreadsHeavyTicks() {
        cluster.workers.forEach(worker -> worker.computeSlowness = 1);

        startRun();

        waitUntil("the end of the warm-up", () -> getRun().getCommittedTick() >= 300);

        assertTrue(getPrimaryNames().size() > 3 * MACHINE_COUNT / 4, getPrimaryNames()::toString);
    }

    @Test
    void startsWithoutPrimariesOnLateMachine() {
        Host lateWorker = cluster.workers.getFirst();
        stallRepeatedly(lateWorker);
        world.queue.runUntil(() -> false, 10 * SECOND_NANOS);
        startRun();
        assertEquals(MACHINE_COUNT - 1, getPrimaryNames().size());
        assertFalse(getPrimaryNames().contains(lateWorker.name));
    }

    @Test
    void replacesReplicasOfLateMachineWithoutConcentrating() {
        // Too much work for half of the machines, but less than the barrier's time on all.
        cluster.workers.forEach(worker -> worker.computeSlowness = 0.07);
        startRun();
        Host lateWorker = findPrimaryWorker();
        stallRepeatedly(lateWorker);
        waitUntil(
                "three replicas on other machines",
                () -> getShards().stream()
                        .allMatch(shard -> shard.replicas().size() == 3
                                && !shard.replicas().contains(lateWorker.name)));
        assertTrue(getPrimaryNames().size() > 2 * MACHINE_COUNT / 3, getPrimaryNames()::toString);
        assertEquals(0, getRun().progress().deferredTickCount());
    }

    @Test
    void addsIdleMachinesToPoolOfHeavyTicks() {
        cluster.workers.forEach(worker -> worker.computeSlowness = 2);
        client.start();
        waitUntil(
                "a commit",
                () -> client.findRun()
                        .filter(run -> run.getCommittedTick() >= 0)
                        .isPresent());
        assertEquals(MACHINE_COUNT / 2, getRun().activity().workerNames().size());

        waitUntil("primaries on further machines", () -> getPrimaryNames().size() > MACHINE_COUNT / 2);

        assertEquals(MACHINE_COUNT, getRun().activity().workerNames().size());
    }

    @Test
    void movesAllShardsOfPausedWorkerToOneOther() {
        startConcentratedRun();
        for (int pause = 0; pause < 2; pause++) {
            Host worker = findPrimaryWorker();
            int previousCount = listEvents(RunEvent.Type.TAKEOVER).size();

            getProcess(worker).setPaused(true);
            waitUntil("the takeover", () -> !getPrimaryNames().contains(worker.name));

            assertEquals(
                    1,
                    listEvents(RunEvent.Type.TAKEOVER).stream()
                            .skip(previousCount)
                            .map(RunEvent::worker)
                            .distinct()
                            .count());
            assertTrue(getPrimaryNames().size() <= MACHINE_COUNT / 2, getPrimaryNames()::toString);
            world.queue.runUntil(() -> false, SECOND_NANOS);
            getProcess(worker).setPaused(false);
            world.queue.runUntil(() -> false, 2 * SECOND_NANOS);
        }
    }

    @Test
    void keepsPromisesUnderRandomFaults() {
        SeedSweep sweep = SeedSweep.runSeeds(0, SEED_COUNT, Simulation::runSeedOnWidePool);

        assertEquals(Map.of(), sweep.failures());
        assertTrue(sweep.seedCounts().containsKey("event: TAKEOVER"));
    }

    private void startConcentratedRun() {
        startRun();
        waitUntil("followers on other machines than primaries", this::areFollowersSeparate);
        assertTrue(getPrimaryNames().size() <= MACHINE_COUNT / 2, getPrimaryNames()::toString);
    }

    private void startRun() {
        client.start();
        waitUntil("the submission", () -> client.findRun().isPresent());
        cluster.admitOnAllWorkers(1);
        waitUntil(
                "a commit",
                () -> getRun().getCommittedTick() >= 0 && !getShards().isEmpty());
    }

    /** Stops {@code worker} for 15 ms of every 50. */
    private void stallRepeatedly(Host worker) {
        getProcess(worker).setPaused(true);
        world.queue.schedule(15 * MILLISECOND_NANOS, () -> getProcess(worker).setPaused(false));
        world.queue.schedule(50 * MILLISECOND_NANOS, () -> stallRepeatedly(worker));
    }

    private boolean areFollowersSeparate() {
        Set<String> primaryNames = getPrimaryNames();
        return getShards().stream()
                .allMatch(shard -> shard.replicas().size() == 3
                        && shard.replicas().stream()
                                        .filter(primaryNames::contains)
                                        .count()
                                == 1);
    }

    private Host findPrimaryWorker() {
        return cluster.workers.stream()
                .filter(worker -> worker.name.equals(getShards().getFirst().worker()))
                .findFirst()
                .orElseThrow();
    }

    private Set<String> getPrimaryNames() {
        return getShards().stream().map(Activity.ShardLayout::worker).collect(Collectors.toCollection(TreeSet::new));
    }

    private List<RunEvent> listEvents(RunEvent.Type type) {
        return getRun().activity().events().stream()
                .filter(event -> event.type() == type)
                .toList();
    }

    private List<Activity.ShardLayout> getShards() {
        return getRun().activity().shards();
    }

    private RunRecord getRun() {
        return client.findRun().orElseThrow();
    }

    private static SimulatedProcess getProcess(Host host) {
        return Objects.requireNonNull(host.process);
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        assertTrue(
                world.queue.runUntil(condition, 60 * SECOND_NANOS),
                () -> "Timeout while waiting for " + description + " in " + getShards());
    }
}
