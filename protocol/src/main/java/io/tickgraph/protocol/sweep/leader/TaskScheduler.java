package io.tickgraph.protocol.sweep.leader;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.blob.BlobCatalog;
import io.tickgraph.protocol.directory.NodeDirectory;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.SweepChange;
import io.tickgraph.protocol.state.SweepRecord;
import io.tickgraph.protocol.state.WorkerRegistry;
import io.tickgraph.protocol.sweep.TaskMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * The leader's side. All of its state is soft: a new leader reads the results from the commit log, and adopts the other
 * executions from the workers. Two leaders at once only repeat executions.
 */
public final class TaskScheduler {
    private static final long POLL_INTERVAL_NANOS = 500 * MILLISECOND_NANOS;

    /** A sweep gets a reason once no execution has ended for this long. */
    private static final long REASON_DELAY_NANOS = 5 * SECOND_NANOS;

    private final Environment environment;
    private final NodeIdentity identity;
    private final NodeDirectory directory;
    private final CommitLog<ClusterState, Command> log;
    private final BooleanSupplier isLeader;
    private final TaskAssigner assigner;
    private final ResultCommitter committer;
    private final Map<Long, SweepQueue> queues = new TreeMap<>();
    private final Map<NodeIdentity, TaskHost> hosts = new LinkedHashMap<>();
    private final Map<String, TaskMachine> machines = new TreeMap<>();
    private List<SweepRecord> sweeps = List.of();

    /** Includes the unreachable machines, so that an outage does not weaken the verification. */
    private int machineCount;

    /** From the first poll until all workers have answered it, or until the next. An execution may then still be unknown. */
    private boolean isAdopting;

    private long assignmentCount;
    private long lastPollNanos;

    public TaskScheduler(
            Environment environment,
            NodeIdentity identity,
            NodeDirectory directory,
            BlobCatalog blobs,
            CommitLog<ClusterState, Command> log,
            BooleanSupplier isLeader) {
        this.environment = environment;
        this.identity = identity;
        this.directory = directory;
        this.log = log;
        this.isLeader = isLeader;
        assigner = new TaskAssigner(environment, identity.incarnation());
        committer = new ResultCommitter(environment, blobs, log);
        lastPollNanos = environment.getNanos();
    }

    /** Called after each change of the state, and at least ten times a second. */
    @SuppressWarnings("ReferenceEquality") // An unchanged list is the same instance.
    public void scheduleTasks() {
        ClusterState state = log.getLocalState();
        if (state.sweeps().isEmpty() && queues.isEmpty() && hosts.isEmpty()) {
            return;
        }
        if (!isLeader.getAsBoolean()) {
            sweeps = List.of();
            queues.values().forEach(SweepQueue::closeQueue);
            queues.clear();
            hosts.clear();
            machines.clear();
            return;
        }
        boolean hasChanged = state.sweeps() != sweeps;
        if (hasChanged) {
            updateQueues(state);
        }
        if (environment.getNanos() - lastPollNanos >= POLL_INTERVAL_NANOS || (hasChanged && hosts.isEmpty())) {
            pollWorkers(state);
        } else if (hasChanged) {
            fillMachines(machines.values());
        }
    }

    public void handleStatus(TaskMessage.Status status) {
        TaskHost host = hosts.get(status.worker());
        if (host == null || !isLeader.getAsBoolean()) {
            return;
        }
        boolean adoptsExecutions = host.recordStatus(status);
        boolean hasEnded = false;
        for (TaskMessage.Entry entry : status.entries()) {
            if (adoptsExecutions) {
                adoptExecution(host, entry.execution());
            }
            Optional<Attempt> attempt = host.findAttempt(entry.execution().id()).filter(Attempt::isRunning);
            if (attempt.isPresent() && entry.result().isPresent()) {
                recordResult(attempt.get(), entry.result().get(), !adoptsExecutions);
                hasEnded = true;
            }
        }
        if (isAdopting && hosts.values().stream().allMatch(TaskHost::isResponsive)) {
            isAdopting = false;
            fillMachines(machines.values());
        } else if (hasEnded || adoptsExecutions) {
            fillMachines(List.of(Objects.requireNonNull(machines.get(host.worker.machine()))));
        }
    }

    private void adoptExecution(TaskHost host, TaskMessage.Execution execution) {
        Optional.ofNullable(queues.get(execution.sweepId()))
                .flatMap(queue -> queue.adoptTask(execution))
                .ifPresent(task -> {
                    // A worker that was unreachable must not confirm its own result.
                    task.attempts.removeIf(attempt -> attempt.execution.id() == execution.id());
                    host.addAttempt(execution, task);
                });
    }

    private void recordResult(Attempt attempt, TaskMessage.Result result, boolean hasKnownStart) {
        if (result instanceof TaskMessage.Aborted(String cause)) {
            attempt.discardAttempt();
            attempt.host.recordAbort(cause);
            return;
        }
        attempt.result = Optional.of(result);
        attempt.host.recordSuccess();
        if (hasKnownStart) {
            attempt.task.queue.recordDuration(environment.getNanos() - attempt.startNanos, environment.getNanos());
        }
        committer.advanceTask(attempt.task, machineCount);
    }

    private void updateQueues(ClusterState state) {
        sweeps = state.sweeps();
        var previous = new TreeMap<>(queues);
        queues.clear();
        for (SweepRecord sweep : sweeps) {
            SweepQueue queue = Objects.requireNonNullElseGet(
                    previous.remove(sweep.id()),
                    () -> new SweepQueue(
                            sweep, state.findGraph(sweep.graphId()).orElseThrow(), environment.getNanos()));
            queue.updateRecord(sweep);
            queues.put(sweep.id(), queue);
        }
        previous.values().forEach(SweepQueue::closeQueue);
    }

    private void pollWorkers(ClusterState state) {
        lastPollNanos = environment.getNanos();
        boolean isIdle = queues.values().stream().noneMatch(SweepQueue::hasWork)
                && hosts.values().stream().allMatch(TaskHost::isIdle);
        isAdopting = hosts.isEmpty();
        updateHosts(isIdle ? List.of() : directory.getUsableWorkers());
        machineCount = countMachines(state);
        for (SweepQueue queue : queues.values()) {
            queue.listOpenTasks().forEach(task -> committer.advanceTask(task, machineCount));
            if (countEligibleMachines(queue) < 2) {
                queue.outvotedMachines.clear(); // Their results still need another machine's agreement.
            }
        }
        assigner.fillMachines(createView(), machines.values());
        hosts.values().forEach(this::sendAssignment);
        for (SweepQueue queue : queues.values()) {
            String reason = describeDelay(queue);
            if (!reason.equals(queue.getRecord().reason())) {
                log.propose(
                        new Command.ChangeSweep(
                                new SweepChange.SetReason(queue.getRecord().id(), reason)),
                        _ -> {});
            }
        }
    }

    /** The registry may still lack a worker that has just started. */
    private int countMachines(ClusterState state) {
        long knownCount = directory.getWorkerViews().stream()
                .map(WorkerView::identity)
                .filter(worker -> !state.drainedWorkerNames().contains(worker.name()))
                .map(NodeIdentity::machine)
                .distinct()
                .count();
        return Math.max(1, Math.max((int) knownCount, WorkerRegistry.countMachines(state)));
    }

    private void updateHosts(List<WorkerView> workers) {
        var previous = new LinkedHashMap<>(hosts);
        hosts.clear();
        machines.clear();
        for (WorkerView worker : workers) {
            TaskHost host = Objects.requireNonNullElseGet(
                    previous.remove(worker.identity()), () -> new TaskHost(environment, worker));
            host.capacity = worker.capacity();
            hosts.put(worker.identity(), host);
            machines.computeIfAbsent(worker.identity().machine(), name -> new TaskMachine(name, new ArrayList<>()))
                    .hosts()
                    .add(host);
        }
        previous.values().forEach(TaskHost::markRemoved);
    }

    private void fillMachines(Collection<TaskMachine> changedMachines) {
        if (isAdopting) {
            return;
        }
        assigner.fillMachines(createView(), changedMachines);
        changedMachines.stream()
                .flatMap(machine -> machine.hosts().stream())
                .filter(TaskHost::hasUnsentChange)
                .forEach(this::sendAssignment);
    }

    private void sendAssignment(TaskHost host) {
        host.sendAssignment(log.getLocalState(), identity, ++assignmentCount);
    }

    private TaskAssigner.View createView() {
        return new TaskAssigner.View(
                log.getLocalState(),
                queues.values().stream().filter(SweepQueue::hasWork).toList(),
                machines.values(),
                machineCount > 1);
    }

    private long countEligibleMachines(SweepQueue queue) {
        return machines.values().stream()
                .filter(machine -> TaskAssigner.isEligible(machine, queue))
                .limit(2)
                .count();
    }

    private String describeDelay(SweepQueue queue) {
        if (!queue.hasWork()) {
            queue.restartDelay(environment.getNanos());
        }
        if (environment.getNanos() - queue.getDelayStartNanos() < REASON_DELAY_NANOS) {
            return "";
        }
        if (countEligibleMachines(queue) < Math.min(2, machineCount)) {
            return "Waiting for " + (machineCount > 1 ? "two machines" : "a machine") + " with "
                    + Math.ceilDiv(queue.getSharedBytes() + queue.getTaskMemoryBytes(), 1 << 20)
                    + " MiB of memory for a task";
        }
        if (queue.listOpenTasks().stream().anyMatch(OpenTask::isUndecided)) {
            return "Two machines give different results. Waiting for a third";
        }
        boolean isRunning = queue.listOpenTasks().stream()
                .flatMap(task -> task.attempts.stream())
                .anyMatch(Attempt::isRunning);
        return hosts.values().stream()
                .flatMap(host -> host.findProblem().stream())
                .findFirst()
                .orElse(isRunning ? "" : "Waiting for the cores or the memory that runs and other sweeps use");
    }
}
