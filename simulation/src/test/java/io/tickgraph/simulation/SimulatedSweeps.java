package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.ScenarioSource;
import io.tickgraph.protocol.state.SweepChange;
import io.tickgraph.protocol.state.SweepRecord;
import io.tickgraph.protocol.state.Sweeps;
import io.tickgraph.protocol.state.TaskInputs;
import io.tickgraph.protocol.state.WorkerRegistry;
import io.tickgraph.protocol.sweep.TaskMessage;
import io.tickgraph.protocol.sweep.TaskRunner;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cluster that executes sweeps. A task computes nothing: its right result is the text of its scenario. Every recorded
 * result is checked to be right, executed by two machines, and stored on two.
 */
final class SimulatedSweeps implements AutoCloseable {
    static final long TASK_MEMORY_BYTES = 1L << 30;
    private static final long TIMEOUT_NANOS = 900 * SECOND_NANOS;

    final World world;
    final SimulatedCluster cluster;
    final SimulatedClient client;
    final List<Runner> runners = new ArrayList<>();

    /** The mean duration of an execution. */
    long durationNanos = 200 * MILLISECOND_NANOS;

    /** Decides how an execution on a host ends. */
    BiFunction<Host, TaskMessage.Execution, Behaviour> behaviour = (_, _) -> Behaviour.CORRECT;

    int startCount;

    private final Map<Long, List<String>> correctMachinesByRun = new HashMap<>();
    private final Map<Long, BlobRef> checkedResults = new HashMap<>();
    private final Map<Long, String> expectedTextsByRun = new HashMap<>();
    private long checkedSequence;

    enum Behaviour {
        CORRECT,
        MISCALCULATES,
        THROWS,
        ABORTS,
        HANGS
    }

    /** The executions of one start of a worker. */
    final class Runner implements TaskRunner {
        final Host host;
        final Set<TaskMessage.Execution> running = new LinkedHashSet<>();
        Set<Long> residentSweepIds = Set.of();
        Set<Long> yieldingSweepIds = Set.of();
        private final SimulatedProcess process;

        Runner(Host host, SimulatedProcess process) {
            this.host = host;
            this.process = process;
        }

        @Override
        public void startExecution(TaskMessage.Execution execution, TaskInputs inputs, Consumer<Outcome> callback) {
            startCount++;
            running.add(execution);
            String text =
                    inputs.members().get(execution.index()).lineage().getLast().scenarioJson();
            Behaviour chosen = behaviour.apply(host, execution);
            long delayNanos = (long) (durationNanos * host.computeSlowness * world.random.nextDouble(0.5, 1.5));
            process.schedule(delayNanos, () -> {
                if (chosen != Behaviour.HANGS && running.remove(execution)) {
                    callback.accept(createOutcome(execution, chosen, text));
                }
            });
        }

        private Outcome createOutcome(TaskMessage.Execution execution, Behaviour chosen, String text) {
            if (chosen == Behaviour.THROWS || chosen == Behaviour.ABORTS) {
                return new Outcome(
                        chosen == Behaviour.THROWS
                                ? new TaskMessage.Failed("threw")
                                : new TaskMessage.Aborted("crashed"),
                        Optional.empty());
            }
            if (chosen == Behaviour.CORRECT) {
                correctMachinesByRun
                        .computeIfAbsent(execution.runId(), _ -> new ArrayList<>())
                        .add(host.machine);
            }
            // A wrong result recurs on its machine.
            String result = chosen == Behaviour.CORRECT ? text : text + host.machine;
            LocalBlobs.Content files = output -> output.write((result + "#" + execution.id()).getBytes(UTF_8));
            return new Outcome(
                    new TaskMessage.Completed(result, Optional.empty()),
                    Optional.of(files).filter(_ -> execution.writesFiles()));
        }

        @Override
        public void releaseExecution(TaskMessage.Execution execution) {
            running.remove(execution);
        }

        @Override
        public void retainSweeps(Set<Long> newResidentIds, Set<Long> newYieldingIds) {
            residentSweepIds = newResidentIds;
            yieldingSweepIds = newYieldingIds;
        }

        boolean isAlive() {
            return process.equals(host.process);
        }
    }

    /** Returns once the graph is registered. Each worker has two cores. */
    SimulatedSweeps(long seed, int machineCount, int workersPerMachine, long memoryBytes) {
        world = new World(seed);
        cluster = new SimulatedCluster(world, Workload.getVariant(6));
        cluster.workerListener = (host, process, worker) -> {
            runners.add(new Runner(host, process));
            worker.enableTasks(runners.getLast());
        };
        for (int index = 0; index < machineCount * workersPerMachine; index++) {
            cluster.addWorker("machine-" + index / workersPerMachine, memoryBytes);
        }
        client = new SimulatedClient(cluster, -1, -1);
        client.submitsRun = false;
        cluster.getHosts().forEach(Host::start);
        client.start();
        runUntil("the graph", () -> !getState().graphs().isEmpty());
    }

    ClusterState getState() {
        return cluster.commitLog.getState();
    }

    SweepRecord getSweep(long sweepId) {
        return Sweeps.findSweep(getState(), sweepId).orElseThrow();
    }

    /** Submits the tasks {@code firstTask..endTask - 1} of the sweep {@code name} in a new session, and returns its id. */
    long submitTasks(String name, RunLabels labels, int firstTask, int endTask) {
        List<String> requestIds = IntStream.range(firstTask, endTask)
                .mapToObj(task -> name + "-" + task)
                .toList();
        Set<String> knownIds = Sweeps.findByRequest(getState(), name).stream()
                .flatMap(SweepRecord::streamMembers)
                .map(member -> member.getTask().requestId())
                .filter(requestIds::contains)
                .collect(Collectors.toSet());
        List<String> newIds =
                requestIds.stream().filter(id -> !knownIds.contains(id)).toList();
        var inputs = new TaskInputs(
                cluster.workload.graph,
                labels,
                0,
                newIds.stream()
                        .map(id -> new TaskInputs.Member(ScenarioSource.NONE, List.of(new TaskInputs.Segment(0, id))))
                        .toList());
        BlobRef blob = storeBlob(inputs.encode());
        long session = getState().sequence();
        var batch = new SweepRecord.Batch(
                blob,
                0,
                TASK_MEMORY_BYTES,
                0,
                newIds.stream()
                        .map(id -> new SweepRecord.Task(id, session, Optional.empty(), 0, false))
                        .toList());
        applyChange(new SweepChange.Submit(
                name,
                cluster.workload.graph.id(),
                labels,
                session,
                knownIds,
                Optional.of(batch).filter(_ -> !newIds.isEmpty())));
        SweepRecord sweep = Sweeps.findByRequest(getState(), name).orElseThrow();
        sweep.streamMembers()
                .forEach(member -> expectedTextsByRun.put(
                        member.getRunId(), member.getTask().requestId()));
        return sweep.id();
    }

    long submitTasks(String name, int taskCount) {
        return submitTasks(name, RunLabels.NONE, 0, taskCount);
    }

    void applyChange(SweepChange change) {
        cluster.commitLog.applyDirectly(new Command.ChangeSweep(change));
    }

    /** Uploads the graph and the inputs again, as a user must after more disks were lost than they have copies. */
    void restoreInputs() {
        Stream.concat(
                        cluster.workload.graph.listBlobs().stream(),
                        getState().sweeps().stream()
                                .flatMap(sweep -> sweep.batches().stream())
                                .map(SweepRecord.Batch::blob))
                .forEach(blob -> storeBlob(readBlob(blob)));
    }

    private BlobRef storeBlob(byte[] content) {
        var isStored = new AtomicBoolean();
        while (!isStored.get()) {
            cluster.callCoordinator(service -> service.getBlobNode()
                    .storeBlob(
                            output -> output.write(content),
                            blob -> service.getBlobCatalog()
                                    .replicateBlobs(
                                            List.of(blob), succeeded -> isStored.compareAndSet(false, succeeded)),
                            _ -> {}));
            world.queue.runUntil(() -> checkResults() && isStored.get(), SECOND_NANOS);
        }
        return BlobFiles.computeReference(content);
    }

    private byte[] readBlob(BlobRef blob) {
        return Objects.requireNonNull(world.blobContents.get(BlobFiles.getPath(blob)));
    }

    /** Returns the executions in progress on live workers. */
    List<TaskMessage.Execution> listRunning() {
        return runners.stream()
                .filter(Runner::isAlive)
                .flatMap(runner -> runner.running.stream())
                .toList();
    }

    long countRunning(long sweepId) {
        return listRunning().stream()
                .filter(execution -> execution.sweepId() == sweepId)
                .count();
    }

    long countResults(long sweepId) {
        return getSweep(sweepId).listResultGroups().stream()
                .mapToLong(List::size)
                .sum();
    }

    Host findLeader() {
        return cluster.coordinators.stream()
                .filter(host -> host.process != null && ((ClusterService) host.process.node).isActingLeader())
                .findFirst()
                .orElseThrow();
    }

    /** Returns the simulated time that it takes. */
    long finishSweep(long sweepId) {
        long startNanos = world.queue.getNanos();
        runUntil("the end of sweep " + sweepId, () -> getSweep(sweepId).countPendingTasks() == 0);
        return world.queue.getNanos() - startNanos;
    }

    void runFor(long nanos) {
        world.queue.runUntil(() -> !checkResults(), nanos);
    }

    void runUntil(String description, BooleanSupplier condition) {
        world.checkInvariant(
                world.queue.runUntil(() -> checkResults() && condition.getAsBoolean(), TIMEOUT_NANOS),
                () -> "Liveness: timeout before " + description + "; "
                        + getState().sweeps().stream()
                                .map(sweep ->
                                        sweep.countPendingTasks() + " pending " + sweep.failure() + sweep.reason())
                                .toList());
    }

    /** Throws or returns true. */
    private boolean checkResults() {
        if (checkedSequence != getState().sequence()) {
            checkedSequence = getState().sequence();
            getState().sweeps().stream()
                    .flatMap(SweepRecord::streamMembers)
                    .forEach(member ->
                            member.getTask().result().ifPresent(result -> checkResult(member.getRunId(), result)));
        }
        return true;
    }

    private void checkResult(long runId, BlobRef result) {
        if (result.equals(checkedResults.put(runId, result))) {
            return;
        }
        byte[] content = readBlob(result);
        world.checkInvariant(
                new String(content, UTF_8).startsWith(expectedTextsByRun.get(runId) + "#"),
                () -> "Task " + runId + " has the wrong result " + new String(content, UTF_8));
        int requiredCount = WorkerRegistry.limitReplicaCount(getState(), 2);
        List<String> machines = correctMachinesByRun.getOrDefault(runId, List.of());
        world.checkInvariant(
                machines.size() >= 2 && Set.copyOf(machines).size() >= requiredCount,
                () -> "Task " + runId + " was executed only on " + machines);
        long holderCount = cluster.workers.stream()
                .filter(host -> host.disk.getDurableFiles("blobs").containsKey(BlobFiles.getPath(result)))
                .map(host -> host.machine)
                .distinct()
                .count();
        world.checkInvariant(
                holderCount >= requiredCount || !client.diskLosses.isEmpty(),
                () -> "The result of task " + runId + " is durable on " + holderCount + " machines");
    }

    @Override
    public void close() {
        cluster.close();
    }
}
