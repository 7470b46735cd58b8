package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static io.tickgraph.simulation.SimulatedCluster.AMPLE_MEMORY_BYTES;
import static io.tickgraph.simulation.SimulatedSweeps.TASK_MEMORY_BYTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.SweepChange;
import io.tickgraph.protocol.state.SweepRecord;
import io.tickgraph.simulation.SimulatedSweeps.Behaviour;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SweepTaskTest {
    /** Holds the graph and one task, but not two. */
    private static final long ONE_TASK_MEMORY_BYTES = 3 * TASK_MEMORY_BYTES / 2;

    /** {@code -Dsweep.seeds=N} tests more. */
    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("sweep.seeds", 24));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void recordsOnlyRightResultsUnderRandomFaults(long seed) {
        try (var sweeps = new SimulatedSweeps(seed, 3 + (int) (seed % 3), 1 + (int) (seed % 2), AMPLE_MEMORY_BYTES)) {
            long first = sweeps.submitTasks("first", 150);
            long second = sweeps.submitTasks(
                    "second", new RunLabels("", "other", sweeps.world.drawElement(List.of(Priority.values()))), 0, 50);
            var faults = new FaultInjector(sweeps.cluster, sweeps.client);
            // One machine may be wrong. Its results recur, so a drain must not leave it alone.
            sweeps.behaviour = (host, _) -> sweeps.world.drawChance(0.1)
                    ? sweeps.world.drawElement(
                            host.machine.equals("machine-0") ? List.of(Behaviour.values()) : List.of(Behaviour.ABORTS))
                    : Behaviour.CORRECT;
            faults.start();
            sweeps.runFor(30 * SECOND_NANOS);
            faults.stop();
            sweeps.behaviour = (_, _) -> Behaviour.CORRECT;
            sweeps.restoreInputs();

            sweeps.finishSweep(first);
            sweeps.finishSweep(second);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "5, 1", "4, 3"})
    void usesEveryCoreForExactlyTwoExecutionsOfEachTask(int machineCount, int workersPerMachine) {
        try (var sweeps = new SimulatedSweeps(1, machineCount, workersPerMachine, AMPLE_MEMORY_BYTES)) {
            sweeps.durationNanos = SECOND_NANOS;
            int taskCount = 50 * machineCount;

            long elapsedNanos = sweeps.finishSweep(sweeps.submitTasks("sweep", taskCount));

            assertEquals(2 * taskCount, sweeps.startCount);
            assertEquals(52, elapsedNanos / 1e9, 4);
            sweeps.runUntil(
                    "the release of the graphs",
                    () -> sweeps.runners.stream().allMatch(runner -> runner.residentSweepIds.isEmpty()));
        }
    }

    @Test
    void newLeaderAdoptsTheExecutionsInProgress() {
        try (var sweeps = new SimulatedSweeps(2, 3, 1, AMPLE_MEMORY_BYTES)) {
            sweeps.durationNanos = 20 * SECOND_NANOS;
            long sweepId = sweeps.submitTasks("sweep", 9);
            sweeps.runFor(25 * SECOND_NANOS);

            sweeps.findLeader().cutPower();
            sweeps.finishSweep(sweepId);

            assertEquals(18, sweeps.startCount);
        }
    }

    @Test
    void repeatsTheTasksOfAPausedWorkerAndOfOneThatHangs() {
        try (var sweeps = new SimulatedSweeps(3, 5, 1, AMPLE_MEMORY_BYTES)) {
            sweeps.behaviour = (host, _) -> host.machine.equals("machine-1") ? Behaviour.HANGS : Behaviour.CORRECT;
            long sweepId = sweeps.submitTasks("sweep", 60);
            sweeps.runUntil("a result", () -> sweeps.countResults(sweepId) > 0);

            Objects.requireNonNull(sweeps.cluster.workers.getFirst().process).setPaused(true);

            assertTrue(sweeps.finishSweep(sweepId) < 20 * SECOND_NANOS);
        }
    }

    @Test
    void excludesAMachineThatTwoOthersContradict() {
        try (var sweeps = new SimulatedSweeps(4, 3, 1, AMPLE_MEMORY_BYTES)) {
            sweeps.behaviour =
                    (host, _) -> host.machine.equals("machine-0") ? Behaviour.MISCALCULATES : Behaviour.CORRECT;

            sweeps.finishSweep(sweeps.submitTasks("sweep", 100));

            assertTrue(sweeps.startCount < 220, "startCount=" + sweeps.startCount);
        }
    }

    @Test
    void failsIfNoTwoMachinesAgree() {
        try (var sweeps = new SimulatedSweeps(5, 2, 2, AMPLE_MEMORY_BYTES)) {
            sweeps.behaviour = (_, _) -> Behaviour.MISCALCULATES;
            long sweepId = sweeps.submitTasks("sweep", 4);

            sweeps.runUntil(
                    "the failure", () -> sweeps.getSweep(sweepId).failure().isPresent());

            assertTrue(
                    sweeps.getSweep(sweepId).failure().orElseThrow().message().contains("Test the RAM"));
        }
    }

    @Test
    void waitsForTheSecondMachineAndSaysSo() {
        try (var sweeps = new SimulatedSweeps(6, 2, 2, AMPLE_MEMORY_BYTES)) {
            long sweepId = sweeps.submitTasks("sweep", 4);
            List<Host> secondMachine = sweeps.cluster.workers.subList(2, 4);
            secondMachine.forEach(Host::kill);

            sweeps.runUntil(
                    "the reason", () -> sweeps.getSweep(sweepId).reason().startsWith("Waiting for two machines"));
            assertEquals(0, sweeps.countResults(sweepId));
            secondMachine.forEach(Host::start);
            sweeps.finishSweep(sweepId);
        }
    }

    @Test
    void errorStopsTheSweepAndTheNextSessionExecutesOnlyItsOwnTasks() {
        try (var sweeps = new SimulatedSweeps(7, 3, 1, AMPLE_MEMORY_BYTES)) {
            sweeps.behaviour = (_, execution) -> execution.index() == 20 ? Behaviour.THROWS : Behaviour.CORRECT;
            long sweepId = sweeps.submitTasks("sweep", 100);
            sweeps.runFor(60 * SECOND_NANOS);
            assertEquals(
                    Optional.of(new SweepRecord.Failure(sweepId + 21, "threw")),
                    sweeps.getSweep(sweepId).failure());
            long resultCount = sweeps.countResults(sweepId);
            assertTrue(resultCount < 40);

            assertEquals(sweepId, sweeps.submitTasks("sweep", RunLabels.NONE, 90, 105));
            sweeps.finishSweep(sweepId);
            sweeps.runFor(10 * SECOND_NANOS);

            assertEquals(resultCount + 15, sweeps.countResults(sweepId));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {AMPLE_MEMORY_BYTES, ONE_TASK_MEMORY_BYTES})
    void higherPriorityPreemptsAtOnceAndOwnersShareEqually(long memoryBytes) {
        try (var sweeps = new SimulatedSweeps(8, 4, 1, memoryBytes)) {
            int slotCount = memoryBytes == AMPLE_MEMORY_BYTES ? 8 : 4;
            sweeps.durationNanos = 20 * SECOND_NANOS;
            var alice = new RunLabels("", "alice", Priority.NORMAL);
            long first = sweeps.submitTasks("first", alice, 0, 200);
            long second = sweeps.submitTasks("second", alice, 0, 200);
            long other = sweeps.submitTasks("other", new RunLabels("", "bob", Priority.NORMAL), 0, 200);
            sweeps.runFor(500 * SECOND_NANOS);
            assertEquals(0, sweeps.countResults(second));
            assertEquals(1, (double) sweeps.countResults(other) / sweeps.countResults(first), 0.3);

            sweeps.applyChange(new SweepChange.SetPriority(second, Priority.HIGH));
            sweeps.runFor(SECOND_NANOS);

            assertEquals(slotCount, sweeps.countRunning(second));
            assertEquals(slotCount, sweeps.listRunning().size());
            assertEquals(8 / slotCount, sweeps.listRunning().getFirst().threadCount());
        }
    }

    @Test
    void yieldsToARunUnlessItsPriorityIsHigher() {
        try (var sweeps = new SimulatedSweeps(9, 3, 1, AMPLE_MEMORY_BYTES)) {
            sweeps.durationNanos = 1000 * SECOND_NANOS;
            long sweepId = sweeps.submitTasks("sweep", 10);
            sweeps.cluster.workers.forEach(host -> host.computeSlowness = 20);
            sweeps.client.submitsRun = true;
            Predicate<Boolean> allYield = expected ->
                    sweeps.runners.stream().allMatch(runner -> runner.yieldingSweepIds.contains(sweepId) == expected);
            sweeps.runUntil("the sweep yields", () -> allYield.test(true));

            sweeps.applyChange(new SweepChange.SetPriority(sweepId, Priority.HIGH));
            sweeps.runUntil("the sweep competes", () -> allYield.test(false));

            assertTrue(sweeps.client.findRun().orElseThrow().lifecycle().acceptsCommits());
        }
    }

    @Test
    void executesATaskAgainWhoseResultIsLostAndCollectsTheResultsOfADeletedSweep() throws IOException {
        try (var sweeps = new SimulatedSweeps(10, 4, 1, AMPLE_MEMORY_BYTES)) {
            long sweepId = sweeps.submitTasks("sweep", 3);
            sweeps.finishSweep(sweepId);
            BlobRef lost =
                    sweeps.getSweep(sweepId).listResultGroups().getFirst().getFirst();
            for (Host host : sweeps.cluster.workers) {
                host.kill();
                host.disk.deletePath(BlobFiles.getPath(lost));
                host.start();
            }

            sweeps.runUntil("the loss", () -> sweeps.countResults(sweepId) == 2);
            sweeps.finishSweep(sweepId);
            assertEquals(8, sweeps.startCount);

            List<BlobRef> results = sweeps.getSweep(sweepId).listResultGroups().getFirst();
            sweeps.runFor(5 * SECOND_NANOS);
            sweeps.applyChange(new SweepChange.Delete(sweepId));
            sweeps.runFor(60 * SECOND_NANOS);
            for (Host host : sweeps.cluster.workers) {
                results.forEach(blob -> assertFalse(host.disk.getFiles("blobs").containsKey(BlobFiles.getPath(blob))));
            }
        }
    }
}
