package io.tickgraph.protocol.admission;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.Admission;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.Submission;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Suspends a run when the active runs no longer fit together, because machines have failed or a run has outgrown its
 * estimate. The others can then finish, and the suspended run resumes after them.
 */
public final class OvercommitResolver {
    /** A shorter stall may end by itself. Also the time that one suspension has to take effect. */
    private static final long STALL_TIMEOUT_NANOS = 5 * SECOND_NANOS;

    /** The time in which standbys yield their memory to an evacuation, and light shards move. */
    private static final long EVACUATION_TIMEOUT_NANOS = 20 * SECOND_NANOS;

    /** A smaller excess over a reservation is not the cause of a full disk. */
    private static final long MIN_EXCESS_BYTES = 16L << 20;

    private final ClusterState state;
    private final ClusterCapacity capacity;
    private final RunTimers timers;
    private final Preemption preemption;
    private final List<RunRecord> activeRuns;

    public OvercommitResolver(ClusterState state, List<WorkerView> usableWorkers, RunTimers timers, long epochMillis) {
        this.state = state;
        this.timers = timers;
        timers.history.recordWorkers(usableWorkers);
        capacity = new ClusterCapacity(usableWorkers);
        timers.history.recordDiskCapacity(capacity.diskBytes);
        preemption = new Preemption(capacity, timers, epochMillis);
        // In order of precedence. A recomputation precedes its target.
        activeRuns = state.runs().stream()
                .filter(run -> run.lifecycle().isActive())
                .sorted(Comparator.<RunRecord, Boolean>comparing(
                                run -> run.lifecycle().stall().isPresent()
                                        && capacity.describeExcess(run).isPresent())
                        .thenComparingInt(
                                run -> -state.getLabels(run).priority().getRank())
                        .thenComparingLong(run -> state.getUserRun(run).id())
                        .thenComparingLong(run -> -run.id()))
                .toList();
    }

    /** The caller must propose the result, because the timers record it. */
    public Optional<Command> planCommand() {
        return capacity.processes
                .planSuspensions(state, preemption)
                .or(this::resolveKernelKill)
                .or(this::resolveStalls);
    }

    private Optional<Command> resolveKernelKill() {
        return activeRuns.stream()
                .flatMap(run -> capacity.machines.stream()
                        .filter(machine -> machine.killedRunIds().contains(run.id()))
                        .map(machine -> suspendForKernelKill(run, machine)))
                .findFirst();
    }

    /**
     * Each kill halves the memory that the reservation of {@code run} leaves to other runs. It then pre-empts them or waits
     * for them like any queued run, until it fits or is alone.
     */
    private Command suspendForKernelKill(RunRecord run, Machine machine) {
        timers.delayResumption(run); // Meanwhile the worker releases the process, and stops reporting this kill.
        Admission admission = run.submission().admission();
        long otherBytes = Math.clamp(
                machine.memoryBytes() - admission.minMachineBytes(), 0, machine.getMemoryBytesOfOtherRuns(run));
        return new Command.Batch(List.of(
                new Command.SetAdmission(
                        run.id(),
                        run.ownership().epoch(),
                        admission.raiseMachineBytes(machine.memoryBytes() - otherBytes / 2)),
                preemption.createSuspension(
                        run,
                        Lifecycle.Suspension.EXECUTORS,
                        "The kernel killed the process of the model jar, because the machine of " + machine.workerName()
                                + " lacks the memory for it and the other runs")));
    }

    private Optional<Command> resolveStalls() {
        return timers.hasSuspensionWithin(STALL_TIMEOUT_NANOS) || capacity.machines.isEmpty()
                ? Optional.empty()
                : resolveMemoryStall()
                        .or(() -> new SnapshotEviction(state, capacity, timers)
                                .planEviction(listStalledRuns(Stall.Resource.DISK)))
                        .or(this::resolveDiskExcess)
                        .or(this::resolveDiskDeadlock)
                        .or(this::resolveBlockedEvacuation);
    }

    /** A run that its user has paused would keep its memory, and so the drain from ending, until it is resumed. */
    private Optional<Command> resolveBlockedEvacuation() {
        return activeRuns.reversed().stream()
                .filter(run -> timers.hasBlockedEvacuation(EVACUATION_TIMEOUT_NANOS)
                        && run.lifecycle().isPausedByUser()
                        && !run.lifecycle().phase().isTerminal())
                .findFirst()
                .map(run -> {
                    timers.delayResumption(run);
                    return preemption.createSuspension(
                            run,
                            Lifecycle.Suspension.EXECUTORS,
                            "Shards lack the memory to leave a drained or faulty worker");
                });
    }

    /** Helps the first stalled run for which a victim remains. */
    private Optional<Command> resolveMemoryStall() {
        return listStalledRuns(Stall.Resource.MEMORY).stream()
                .filter(stalled -> capacity.describeExcess(stalled).isEmpty())
                .flatMap(stalled -> suspendForMemory(stalled).stream())
                .findFirst();
    }

    private Optional<Command> suspendForMemory(RunRecord stalled) {
        return activeRuns.reversed().stream()
                .filter(run -> run.id() != stalled.id() && timers.history.mayBenefit(stalled, run))
                .filter(run -> isStalled(run, Stall.Resource.MEMORY)
                        || isStalled(run, Stall.Resource.HEAP)
                        // Its remaining executors are idle, and may have the memory that its own recovery lacks.
                        || (isStalled(run, Stall.Resource.REPLICA) && hasRecovery(run))
                        || (!run.lifecycle().phase().isTerminal()
                                && (run.lifecycle().isPausedByUser()
                                        || Preemption.hasPrecedence(state, stalled, run)
                                        || Preemption.isRecomputationOf(stalled, run))))
                .findFirst()
                .map(run -> {
                    timers.recordSuspension(stalled, run);
                    return preemption.createSuspension(
                            run,
                            Lifecycle.Suspension.EXECUTORS,
                            Preemption.isRecomputationOf(stalled, run)
                                    ? "An export, repair or recovery of this run lacks memory"
                                    : "Run " + state.getUserRun(stalled).id() + " lacks memory");
                });
    }

    /** Stops the run that most exceeds its reservation, and discards its replicas only if another run stays stalled. */
    private Optional<Command> resolveDiskExcess() {
        List<RunRecord> excessiveRuns = state.getLiveRuns().stream()
                .filter(run -> !run.lifecycle().phase().isTerminal()
                        && run.lifecycle().suspension() != Lifecycle.Suspension.REPLICAS)
                .filter(run -> computeExcessBytes(run) > MIN_EXCESS_BYTES
                        || run.submission().admission().minDiskBytes() > 0)
                .sorted(Comparator.comparingLong(run -> -computeExcessBytes(run)))
                .toList();
        for (RunRecord run : excessiveRuns) {
            List<RunRecord> neighbours = activeRuns.stream()
                    .filter(other -> areNeighbours(run, other))
                    .filter(other -> !isStalled(other, Stall.Resource.DISK) || capacity.canStoreWhenIdle(other))
                    .toList();
            Optional<RunRecord> beneficiary = neighbours.stream()
                    .filter(other -> isStalled(other, Stall.Resource.DISK)
                            && Preemption.comparePriorities(state, run, other) <= 0
                            && timers.history.mayBenefit(other, run))
                    .findFirst();
            if (!timers.isEvictionPending()
                    && Preemption.isCheapToRecompute(run)
                    && capacity.measureDiskBytes(run) > MIN_EXCESS_BYTES
                    && beneficiary.isPresent()) {
                timers.recordSuspension(beneficiary.get(), run);
                return Optional.of(suspendForDisk(run, Lifecycle.Suspension.REPLICAS));
            }
            Optional<RunRecord> spillBeneficiary = neighbours.stream()
                    .filter(other -> holdsSpillFilesAgainst(run, other))
                    .findFirst();
            if (!timers.isEvictionPending() && spillBeneficiary.isPresent()) {
                timers.recordSuspension(spillBeneficiary.get(), run);
                return Optional.of(suspendForDisk(run, Lifecycle.Suspension.EXECUTORS));
            }
            boolean endangersNeighbours = computeExcessBytes(run) > MIN_EXCESS_BYTES
                    && neighbours.stream().anyMatch(other -> !Preemption.hasPrecedence(state, run, other))
                    && new Reservations(capacity, state).isDiskOvercommitted(run);
            if (run.lifecycle().isActive() && (endangersNeighbours || capacity.exceedsOutputLimit(run))) {
                return Optional.of(suspendForDisk(run, Lifecycle.Suspension.EXECUTORS));
            }
        }
        return Optional.empty();
    }

    /**
     * Runs can fill the disks within their reservations, as when stored data has grown since their admission. The last one
     * yields, or the last that is cheap to recompute, because the others can free only their spill files.
     */
    private Optional<Command> resolveDiskDeadlock() {
        if (timers.isEvictionPending()) {
            return Optional.empty();
        }
        List<RunRecord> stalledRuns = listStalledRuns(Stall.Resource.DISK);
        List<RunRecord> candidates = stalledRuns.reversed().stream()
                .filter(run -> !run.lifecycle().phase().isTerminal() && fillsDisk(run))
                .sorted(Comparator.comparing(run -> !Preemption.isCheapToRecompute(run)))
                .toList();
        for (RunRecord run : candidates) {
            Optional<RunRecord> beneficiary = stalledRuns.stream()
                    .filter(other -> areNeighbours(run, other)
                            && !other.lifecycle().isPausedByUser()
                            && Preemption.comparePriorities(state, run, other) <= 0
                            && capacity.canStoreWhenIdle(other)
                            && timers.history.mayBenefit(other, run))
                    .findFirst();
            if (beneficiary.isPresent()) {
                timers.recordSuspension(beneficiary.get(), run);
                return Optional.of(suspendForDisk(
                        run,
                        Preemption.isCheapToRecompute(run)
                                ? Lifecycle.Suspension.REPLICAS
                                : Lifecycle.Suspension.EXECUTORS,
                        "which run " + state.getUserRun(beneficiary.get()).id() + " lacks"));
            }
        }
        return Optional.empty();
    }

    /** Returns whether the files of {@code run} exceed the free space of a working disk. */
    private boolean fillsDisk(RunRecord run) {
        return capacity.measureDiskBytes(run) > MIN_EXCESS_BYTES
                && capacity.machines.stream()
                        .anyMatch(machine ->
                                machine.hasWorkingDisk() && machine.getDiskBytes(run) > machine.freeDiskBytes());
    }

    private static boolean areNeighbours(RunRecord run, RunRecord other) {
        return other.id() != run.id()
                && !Collections.disjoint(
                        run.activity().workerNames(), other.activity().workerNames());
    }

    /** A run that commits nothing keeps the spill files of its open ticks for as long as it has executors. */
    private boolean holdsSpillFilesAgainst(RunRecord run, RunRecord other) {
        return run.lifecycle().isActive()
                && capacity.measureDiskBytes(run) > MIN_EXCESS_BYTES
                && isStalled(other, Stall.Resource.DISK)
                && timers.history.mayBenefit(other, run)
                && (run.lifecycle().isPausedByUser()
                        || (isStalled(run, Stall.Resource.DISK)
                                && Preemption.comparePriorities(state, run, other) <= 0));
    }

    private Command suspendForDisk(RunRecord run, Lifecycle.Suspension level) {
        return suspendForDisk(run, level, "which exceeds its estimate");
    }

    /** The reservation grows by a quarter with each suspension, so that a run is suspended only a few times. */
    private Command suspendForDisk(RunRecord run, Lifecycle.Suspension level, String cause) {
        timers.delayResumption(run);
        long usedBytes = capacity.measureDiskBytes(run);
        Admission admission =
                run.submission().admission().raiseDiskBytes(usedBytes * 5 / 4 / capacity.getCopyCount(run));
        String reason = "The run uses " + ClusterCapacity.formatSize(usedBytes + capacity.measureOutputBytes(run))
                + " of disk, " + cause;
        return new Command.Batch(List.of(
                new Command.SetAdmission(run.id(), run.ownership().epoch(), admission),
                preemption.createSuspension(run, level, reason)));
    }

    private long computeExcessBytes(RunRecord run) {
        return capacity.measureDiskBytes(run)
                + capacity.measureOutputBytes(run)
                - capacity.getDiskDemand(run) * capacity.getCopyCount(run);
    }

    private boolean hasRecovery(RunRecord run) {
        return state.getRecomputations(run.id()).stream()
                .anyMatch(other -> other.submission().hasGoal(Submission.Goal.RECOVERY));
    }

    private List<RunRecord> listStalledRuns(Stall.Resource resource) {
        return activeRuns.stream().filter(run -> isStalled(run, resource)).toList();
    }

    private boolean isStalled(RunRecord run, Stall.Resource resource) {
        return timers.isStalledFor(run, STALL_TIMEOUT_NANOS)
                && run.lifecycle().stall().orElseThrow().resource() == resource;
    }
}
