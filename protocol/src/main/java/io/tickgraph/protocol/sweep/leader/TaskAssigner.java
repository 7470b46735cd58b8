package io.tickgraph.protocol.sweep.leader;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.sweep.TaskMessage;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Fills the slots of a machine: by priority, then for the owner with the smallest share, then for the oldest sweep. */
final class TaskAssigner {
    /** Short tasks spend most of their time between their last execution and their commit. */
    private static final int OPEN_TASKS_PER_SLOT = 32;

    private final Environment environment;
    private long nextExecutionId;

    /** The cluster at one instant. {@code queues} are those with work. */
    record View(ClusterState state, List<SweepQueue> queues, Collection<TaskMachine> machines, boolean requiresTwo) {}

    /** {@code firstExecutionId} is random, so that the ids of two leaders differ. */
    TaskAssigner(Environment environment, long firstExecutionId) {
        this.environment = environment;
        nextExecutionId = firstExecutionId;
    }

    /** Returns whether a worker of {@code machine} may ever be given a task of {@code queue}. */
    static boolean isEligible(TaskMachine machine, SweepQueue queue) {
        long memoryBytes = queue.getTaskMemoryBytes();
        return !queue.outvotedMachines.contains(machine.name())
                && machine.hosts().stream()
                        .anyMatch(host -> host.isResponsive() && queue.canHoldTask(host.capacity, memoryBytes));
    }

    void fillMachines(View view, Collection<TaskMachine> changedMachines) {
        int slotCount =
                view.machines().stream().mapToInt(TaskMachine::countSlots).sum();
        Map<String, Integer> slotsByOwner = view.queues().size() > 1 ? countSlotsByOwner(view) : new HashMap<>();
        for (TaskMachine machine : changedMachines) {
            boolean hasStarted;
            do {
                hasStarted = startAttempt(view, machine, slotCount, slotsByOwner);
            } while (hasStarted);
            machine.enforceMemoryLimits();
        }
    }

    private boolean startAttempt(View view, TaskMachine machine, int slotCount, Map<String, Integer> slotsByOwner) {
        List<Attempt> running = machine.listRunning();
        List<SweepQueue> queues = view.queues().stream()
                .filter(queue -> isEligible(machine, queue)
                        && (running.size() < machine.countSlots()
                                || running.getFirst().task.queue.getRank() < queue.getRank()))
                .sorted(Comparator.<SweepQueue>comparingInt(queue -> -queue.getRank())
                        .thenComparingInt(queue -> slotsByOwner.getOrDefault(getOwner(queue), 0))
                        .thenComparingLong(queue -> queue.getRecord().id()))
                .toList();
        for (SweepQueue queue : queues) {
            var machines = new OpenTask.Machines(
                    () -> view.machines().stream()
                            .filter(other -> isEligible(other, queue))
                            .map(TaskMachine::name),
                    view.requiresTwo());
            SweepQueue.Work work = queue.findWork(
                            machine.name(), machines, OPEN_TASKS_PER_SLOT * slotCount, environment.getNanos())
                    .orElse(null);
            if (work == null) {
                continue;
            }
            TaskHost host = findHostByPreemption(machine, work.task()).orElse(null);
            if (host != null) {
                addAttempt(host, work, machine.countThreads(host, work.task(), slotCount));
                slotsByOwner.merge(getOwner(queue), 1, Integer::sum);
                return true;
            }
            // Backfilling would keep a task waiting forever that needs the memory of the other sweeps.
            if (machine.findHost(work.task(), attempt -> attempt.task.queue.equals(queue))
                    .isPresent()) {
                return false;
            }
        }
        return false;
    }

    /** Pre-empts attempts of lower priorities until {@code task} fits, and none if that would not suffice. */
    private static Optional<TaskHost> findHostByPreemption(TaskMachine machine, OpenTask task) {
        int rank = task.queue.getRank();
        if (machine.findHost(task, attempt -> attempt.task.queue.getRank() >= rank)
                .isEmpty()) {
            return Optional.empty();
        }
        while (machine.findHost(task, _ -> true).isEmpty()) {
            machine.listRunning().getFirst().discardAttempt();
        }
        return machine.findHost(task, _ -> true);
    }

    private void addAttempt(TaskHost host, SweepQueue.Work work, int threadCount) {
        OpenTask task = work.task();
        host.addAttempt(
                new TaskMessage.Execution(
                        nextExecutionId++,
                        task.queue.getRecord().id(),
                        task.runId,
                        task.inputs,
                        task.index,
                        work.role() == OpenTask.Role.WRITER,
                        threadCount),
                task);
    }

    /** As in the queue of runs, a run takes one slot on each of its machines. */
    private static Map<String, Integer> countSlotsByOwner(View view) {
        var slotsByOwner = new HashMap<String, Integer>();
        for (RunRecord run : view.state().getLiveRuns()) {
            if (run.lifecycle().acceptsCommits()) {
                slotsByOwner.merge(
                        view.state().getLabels(run).owner(),
                        run.activity().workerNames().size(),
                        Integer::sum);
            }
        }
        view.machines().stream()
                .flatMap(machine -> machine.listRunning().stream())
                .forEach(attempt -> slotsByOwner.merge(getOwner(attempt.task.queue), 1, Integer::sum));
        return slotsByOwner;
    }

    private static String getOwner(SweepQueue queue) {
        return queue.getRecord().labels().owner();
    }
}
