package io.tickgraph.protocol.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four machines of 600 MiB, of which 2,040 MiB are admitted. A jar needs 2 MiB, and 256 MiB on each of its machines. */
class JarAdmissionTest {
    private static final long MIB = 1 << 20;
    private static final List<String> WORKER_NAMES =
            IntStream.range(0, 4).mapToObj(index -> "worker-" + index).toList();
    private static final List<WorkerView> WORKERS = createWorkers(4, 600 * MIB);

    private final StateFixture fixture = new StateFixture();

    @Test
    void startsJarOnFewerMachinesIfItsProcessesDoNotFitOnAll() {
        submitJarRuns(3);

        assertEquals(WORKER_NAMES, fixture.getRun(1).activity().workerNames());
        assertEquals(WORKER_NAMES.subList(0, 3), fixture.getRun(2).activity().workerNames());
        assertEquals(RunState.QUEUED, fixture.getRun(3).lifecycle().getState());
    }

    @Test
    void allowsFurtherMachineOnceMemoryIsFree() {
        submitJarRuns(2);
        assertEquals(3, AdmissionPlanner.limitMachineCount(fixture.state, WORKERS, fixture.getRun(2), 4));

        fixture.applyCommand(new Command.DeleteRun(1));

        assertEquals(4, AdmissionPlanner.limitMachineCount(fixture.state, WORKERS, fixture.getRun(2), 4));
    }

    /** The processes of one jar on all five machines would leave 630 MiB of the 770 that the second needs. */
    @Test
    void furtherMachinesOfAJarLeaveMemoryForAnother() {
        List<WorkerView> workers = createWorkers(5, 450 * MIB);
        submitJarRuns(2, workers);

        assertEquals(WORKER_NAMES, fixture.getRun(1).activity().workerNames());
        assertEquals(WORKER_NAMES.subList(0, 3), fixture.getRun(2).activity().workerNames());
    }

    private static List<WorkerView> createWorkers(int machineCount, long memoryBytes) {
        return IntStream.range(0, machineCount)
                .mapToObj(index -> "worker-" + index)
                .map(name -> new WorkerView(
                        new NodeIdentity(name, "machine-of-" + name, name, 1),
                        true,
                        new WorkerCapacity(2, memoryBytes, memoryBytes, MIB, 2048 * MIB, 1000 * MIB, 1, 0, List.of())))
                .toList();
    }

    private void submitJarRuns(int runCount) {
        submitJarRuns(runCount, WORKERS);
    }

    private void submitJarRuns(int runCount, List<WorkerView> workers) {
        List<String> names =
                workers.stream().map(worker -> worker.identity().name()).toList();
        var spec = new RunSpec(
                "graph",
                "{}",
                Optional.of(new BlobRef("1".repeat(64), 1)),
                new byte[0],
                10,
                List.of(),
                VerificationPolicy.SAMPLED,
                new long[] {MIB},
                new long[] {2 * MIB},
                Optional.empty());
        for (int index = 0; index < runCount; index++) {
            fixture.applyCommand(new Command.SubmitRun("request-" + index, 0, spec, 3, Optional.empty()));
        }
        var timers = new RunTimers();
        timers.advanceTime(fixture.state, 0);
        AdmissionPlanner.planAdmissions(fixture.state, workers, timers, (_, _) -> names, 0)
                .commandsByRun()
                .values()
                .forEach(fixture::applyCommand);
    }
}
