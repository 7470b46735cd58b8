package io.tickgraph.protocol.admission;

import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Submission;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** One pass over the queue, which starts the runs that fit and explains why the others wait. */
public final class AdmissionPlanner {
    /** Bounds the time of a pass on the event loop. */
    private static final int MAX_STARTED_RUN_COUNT = 32;

    /** The same, for the runs of one owner that do not fit. It is per owner, so that no sweep hides other users' runs. */
    private static final int MAX_BLOCKED_RUN_COUNT = 32;

    /** Copying a graph of this size to a run's workers takes longer than starting the run. */
    private static final long LARGE_GRAPH_BYTES = 1L << 30;

    public static final String STARTING_REASON = "Starting.";
    private static final ClusterStateMachine STATE_MACHINE = new ClusterStateMachine();

    private final ClusterCapacity capacity;
    private final RunTimers timers;
    private final Preemption preemption;
    private final PoolSelector poolSelector;
    private final Map<Long, Command> commandsByRun = new LinkedHashMap<>();
    private final Map<String, Integer> blockedCountsByOwner = new HashMap<>();
    private ClusterState state;
    private Reservations reservations;
    private long firstBlockedRunId;
    private boolean isBackfillStopped;

    /** Returns the workers, one per machine, on which a new run would be fastest. */
    @FunctionalInterface
    public interface PoolSelector {
        List<String> selectPool(ClusterState state, RunRecord run);
    }

    /** {@code commandsByRun} start runs, in queue order. {@code entriesByRun} has every waiting run. */
    public record Plan(Map<Long, Command> commandsByRun, Map<Long, QueueEntry> entriesByRun) {}

    private AdmissionPlanner(ClusterState state, Preemption preemption, PoolSelector poolSelector) {
        this.state = state;
        this.preemption = preemption;
        this.poolSelector = poolSelector;
        capacity = preemption.capacity();
        timers = preemption.timers();
        reservations = new Reservations(capacity, state);
    }

    public static boolean hasWaitingRuns(ClusterState state) {
        return state.runs().stream().anyMatch(QueueOrder::isWaiting);
    }

    /** Returns how many of {@code machineCount} machines the active {@code run} may use, given the other runs' memory. */
    public static int limitMachineCount(
            ClusterState state, List<WorkerView> usableWorkers, RunRecord run, int machineCount) {
        List<RunRecord> otherRuns = state.getLiveRuns().stream()
                .filter(other -> other.id() != run.id())
                .toList();
        return new Reservations(new ClusterCapacity(usableWorkers), state, otherRuns)
                .limitMachineCount(run, machineCount);
    }

    public static Plan planAdmissions(
            ClusterState state,
            List<WorkerView> usableWorkers,
            RunTimers timers,
            PoolSelector poolSelector,
            long epochMillis) {
        timers.history.recordWorkers(usableWorkers);
        return new AdmissionPlanner(
                        state, new Preemption(new ClusterCapacity(usableWorkers), timers, epochMillis), poolSelector)
                .createPlan();
    }

    private Plan createPlan() {
        // A run whose stall has timed out comes last. It would otherwise take the resources that it was pre-empted for.
        List<RunRecord> queue = QueueOrder.sortWaitingRuns(state, capacity).stream()
                .sorted(Comparator.comparing(timers.history::hasTimedOut))
                .toList();
        var entries = new HashMap<Long, QueueEntry>();
        int position = 1;
        for (RunRecord run : queue) {
            // An earlier decision of this pass may have deepened the run's suspension.
            entries.put(
                    run.id(),
                    new QueueEntry(
                            position, startIfPossible(state.findRun(run.id()).orElseThrow())));
            position += run.isInternal() || run.lifecycle().phase().isTerminal() ? 0 : 1;
        }
        if (state.runs().stream().noneMatch(run -> run.lifecycle().isActive())) {
            // An estimate must not keep an idle cluster idle. If the run does not fit, it pauses and names what it
            // lacks.
            queue.stream()
                    .filter(run -> describePrerequisite(run).isEmpty())
                    .min(Comparator.comparing(
                            run -> capacity.describeExcess(run).isPresent()))
                    .ifPresent(run -> startRun(run, List.of()));
        }
        return new Plan(commandsByRun, entries);
    }

    /** Returns the reason to show for {@code run}. */
    private String startIfPossible(RunRecord run) {
        String owner = state.getLabels(run).owner();
        Optional<String> obstacle = describePrerequisite(run).or(() -> capacity.describeExcess(run));
        if (obstacle.isPresent()) {
            return obstacle.get();
        }
        boolean isNewUserRun =
                !QueueOrder.isUrgent(state, run) && !run.lifecycle().isSuspended();
        if ((isBackfillStopped && isNewUserRun)
                || commandsByRun.size() == MAX_STARTED_RUN_COUNT
                || blockedCountsByOwner.getOrDefault(owner, 0) >= MAX_BLOCKED_RUN_COUNT) {
            return "Waiting for the runs ahead of it in the queue.";
        }
        Optional<String> shortage = reservations.describeShortage(run);
        Preemption rules = firstBlockedRunId == 0 ? preemption.withFirstRun(run) : preemption;
        List<Command> suspensions = shortage.isEmpty() ? List.of() : rules.findSuspensions(state, run);
        if ((shortage.isEmpty() || !suspensions.isEmpty()) && startRun(run, suspensions)) {
            return STARTING_REASON;
        }
        blockedCountsByOwner.merge(owner, 1, Integer::sum);
        if (firstBlockedRunId == 0) {
            firstBlockedRunId = run.id();
            isBackfillStopped = shortage.isPresent() && rules.awaitsUnpreemptibleRuns(state, run);
        }
        // A resource that pre-emption would free is not what the run waits for.
        return shortage.flatMap(_ -> rules.describeRemainingShortage(state, run))
                .orElse("Waiting for another run to load its graph on the same workers.");
    }

    private Optional<String> describePrerequisite(RunRecord run) {
        if (capacity.machines.isEmpty()) {
            return Optional.of("Waiting for a worker: none is reachable and undrained.");
        }
        if (run.isAwaitingSnapshot()) {
            return Optional.of("Waiting for the recomputation of the state at tick " + run.getCommittedTick() + ".");
        }
        if (capacity.exceedsOutputLimit(run)) {
            return Optional.of("Waiting for disk: the run's output tables occupy "
                    + ClusterCapacity.formatSize(capacity.measureOutputBytes(run))
                    + ", and the remaining space is kept for other runs. Add workers, delete runs or cancel this one.");
        }
        return Optional.of("Waiting while other runs take the resources that this run has freed.")
                .filter(_ -> timers.isResumptionDelayed(run));
    }

    /** Returns false if the run must wait for a graph transfer. */
    private boolean startRun(RunRecord run, List<Command> suspensions) {
        var commands = new ArrayList<Command>();
        ClusterState preempted = STATE_MACHINE.apply(state, new Command.Batch(suspensions));
        findYieldingTarget(run, preempted)
                .ifPresent(target -> commands.add(new Command.SetAdmission(
                        target.id(),
                        target.ownership().epoch(),
                        target.submission().admission().markYieldedToRecomputation())));
        commands.addAll(suspensions);
        // A run that pre-empts one of its own priority is not backfilled. Otherwise they could do so in a cycle.
        boolean isBackfilled = !run.submission().hasGoal(Submission.Goal.RECOVERY)
                && state.getLiveRuns().stream()
                        .filter(other -> Preemption.comparePriorities(state, run, other) <= 0
                                && !other.lifecycle().isPausedByUser())
                        .allMatch(other -> other.lifecycle().suspension()
                                == preempted
                                        .findRun(other.id())
                                        .orElseThrow()
                                        .lifecycle()
                                        .suspension());
        long overtakenRunId = isBackfilled ? firstBlockedRunId : 0;
        commands.add(new Command.SetAdmission(
                run.id(), run.ownership().epoch(), run.submission().admission().withOvertakenRunId(overtakenRunId)));
        if (run.lifecycle().isSuspended()) {
            commands.add(preemption.createSuspension(run, Lifecycle.Suspension.NONE, ""));
        } else {
            var remaining = new Reservations(capacity, preempted);
            List<String> fastestNames = poolSelector.selectPool(preempted, run);
            List<String> workerNames = remaining.extendPool(
                    run, fastestNames.subList(0, remaining.limitMachineCount(run, fastestNames.size())));
            if (!QueueOrder.isUrgent(state, run) && isLoadingLargeGraph(preempted, run, Set.copyOf(workerNames))) {
                return false;
            }
            commands.add(new Command.AdmitRun(run.id(), workerNames));
        }
        var batch = new Command.Batch(commands);
        commandsByRun.put(run.id(), batch);
        state = STATE_MACHINE.apply(state, batch);
        reservations = new Reservations(capacity, state);
        return true;
    }

    /** Returns the running target of the recomputation {@code run}, if {@code preempted} suspends it and it was not backfilled. */
    private Optional<RunRecord> findYieldingTarget(RunRecord run, ClusterState preempted) {
        return state.findTarget(run)
                .filter(target -> target.lifecycle().getState() == RunState.RUNNING
                        && target.submission().admission().overtakenRunId() == 0
                        && preempted
                                .findRun(target.id())
                                .orElseThrow()
                                .lifecycle()
                                .isSuspended());
    }

    /**
     * Returns whether a run on any of {@code workerNames} may still be fetching its graph. A run that started now would not
     * see those copies, place its replicas differently, and fetch the graph again.
     */
    private static boolean isLoadingLargeGraph(ClusterState state, RunRecord run, Set<String> workerNames) {
        String graphId = run.getSpec().graphId();
        return state.findGraph(graphId).orElseThrow().getSizeBytes() >= LARGE_GRAPH_BYTES
                && state.runs().stream()
                        .anyMatch(other -> other.getCommittedTick() < 0
                                && other.lifecycle().getState() == RunState.RUNNING
                                && other.getSpec().graphId().equals(graphId)
                                // The first tick of a model jar may never end.
                                && other.getSpec().modelJar().isEmpty()
                                && !Preemption.hasPrecedence(state, run, other)
                                && other.activity().workerNames().stream().anyMatch(workerNames::contains));
    }
}
