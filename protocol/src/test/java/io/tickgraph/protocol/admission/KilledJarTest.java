package io.tickgraph.protocol.admission;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The kernel kills the process of a jar beside runs of built-in models, on one machine of 4,000 MiB. */
class KilledJarTest {
    private static final long MIB = 1 << 20;
    private static final long MEMORY_BYTES = 4000 * MIB;

    private final StateFixture fixture = new StateFixture();
    private final RunTimers timers = new RunTimers();
    private long nowNanos;

    @Test
    void waitsForOtherRunsOfItsPriority() {
        long builtInId = submitRun(1000, false);
        long jarId = submitRun(10, true);

        reportKill();

        assertEquals(List.of(builtInId), listActiveRunIds());
        assertEquals(
                "Waiting for memory on the machine of worker: the run needs 3500 MiB, and 3000 MiB are unreserved.",
                Objects.requireNonNull(admitRuns().entriesByRun().get(jarId)).reason());

        fixture.applyCommand(new Command.DeleteRun(builtInId));
        submitRun(1000, false);

        assertEquals(List.of(jarId), listActiveRunIds());
    }

    @Test
    void preemptsLowerPrioritiesUntilItIsAlone() {
        long smallId = submitRun(400, false);
        submitRun(800, false);
        long jarId = submitRun(10, true);
        fixture.applyCommand(new Command.SetPriority(jarId, Priority.HIGH));

        reportKill();
        assertEquals(List.of(smallId, jarId), listActiveRunIds());

        reportKill();
        assertEquals(List.of(jarId), listActiveRunIds());
    }

    @Test
    void ranksJarFirstOnlyIfNoOtherRunUsesItsMachine() {
        long jarId = submitRun(10, true);
        long builtInId = submitRun(1000, false);
        WorkerCapacity shared = createCapacity(MEMORY_BYTES, List.of(jarId, builtInId));
        WorkerCapacity alone = createCapacity(MEMORY_BYTES, List.of(jarId));
        WorkerCapacity sibling = createCapacity(MEMORY_BYTES, List.of(builtInId));

        assertEquals(
                List.of(ProcessMemory.SHARED_MACHINE_ID, jarId, builtInId),
                ProcessMemory.rankRuns(fixture.state, shared, Stream.of(shared)));
        assertEquals(
                List.of(ProcessMemory.SHARED_MACHINE_ID, jarId),
                ProcessMemory.rankRuns(fixture.state, alone, Stream.of(alone, sibling)));
        assertEquals(List.of(jarId), ProcessMemory.rankRuns(fixture.state, alone, Stream.of(alone, alone)));

        fixture.applyCommand(new Command.SetPriority(builtInId, Priority.HIGH));

        assertEquals(
                List.of(ProcessMemory.SHARED_MACHINE_ID, builtInId, jarId),
                ProcessMemory.rankRuns(fixture.state, shared, Stream.of(shared)));
    }

    private long submitRun(long memoryMib, boolean isJar) {
        long runId = fixture.state.nextRunId();
        var spec = new RunSpec(
                "graph",
                "{}",
                Optional.of(new BlobRef("1".repeat(64), 1)).filter(_ -> isJar),
                new byte[0],
                10,
                List.of(),
                VerificationPolicy.SAMPLED,
                new long[] {MIB},
                new long[] {memoryMib * MIB},
                Optional.empty());
        fixture.applyCommand(new Command.SubmitRun("request-" + runId, 0, spec, 1, Optional.empty()));
        admitRuns();
        return runId;
    }

    private void reportKill() {
        fixture.applyCommand(new OvercommitResolver(fixture.state, listWorkers(0), timers, 0)
                .planCommand()
                .orElseThrow());
        admitRuns();
    }

    private AdmissionPlanner.Plan admitRuns() {
        nowNanos += 60 * SECOND_NANOS;
        timers.advanceTime(fixture.state, nowNanos);
        AdmissionPlanner.Plan plan = AdmissionPlanner.planAdmissions(
                fixture.state, listWorkers(MEMORY_BYTES), timers, (_, _) -> List.of("worker"), 0);
        plan.commandsByRun().values().forEach(fixture::applyCommand);
        return plan;
    }

    private List<Long> listActiveRunIds() {
        return fixture.state.runs().stream()
                .filter(run -> run.lifecycle().isActive())
                .map(RunRecord::id)
                .toList();
    }

    private List<WorkerView> listWorkers(long processLimitBytes) {
        var identity = new NodeIdentity("worker", "machine", "worker", 1);
        return List.of(new WorkerView(identity, true, createCapacity(processLimitBytes, listActiveRunIds())));
    }

    private WorkerCapacity createCapacity(long processLimitBytes, List<Long> runIds) {
        List<WorkerCapacity.RunUsage> usages = runIds.stream()
                .map(fixture::getRun)
                .map(run -> new WorkerCapacity.RunUsage(
                        run.id(),
                        run.getSpec().getRequiredMemoryBytes(),
                        0,
                        run.getSpec().modelJar().isPresent() ? 2000 * MIB : 0))
                .toList();
        return new WorkerCapacity(4, MEMORY_BYTES, MEMORY_BYTES, MIB, processLimitBytes, 1000 * MIB, 1, 0, usages);
    }
}
