package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.admission.AdmissionPlanner;
import io.tickgraph.protocol.admission.OvercommitResolver;
import io.tickgraph.protocol.admission.QueueEntry;
import io.tickgraph.protocol.admission.RunTimers;
import io.tickgraph.protocol.directory.WorkerSelector;
import io.tickgraph.protocol.message.ClusterMessage;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Forks;
import io.tickgraph.protocol.state.Residency;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.ScenarioFile;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The leader's decisions about runs: when a queued run starts, and which coordinator drives a live one. */
final class RunScheduler {
    /** The epoch under which the proposal of a run's admission is recorded. */
    private static final int ADMISSION_EPOCH = -1;

    private static final long RETRY_INTERVAL_NANOS = 300 * MILLISECOND_NANOS;

    /** Three seconds of calls to {@link #advanceTimers}, in which a starting worker connects to every coordinator. */
    private static final int WORKER_COUNT_SAMPLE_COUNT = 30;

    /** Coordinators notice a lost worker at different times, and report that in their next heartbeats. */
    private static final long CUT_OFF_TIMEOUT_NANOS = 500 * MILLISECOND_NANOS;

    /** A coordinator whose host withholds this much more than another's delays every tick; see journal/coordinator-choice.md. */
    private static final int MAX_EXCESS_STOLEN_PERCENT = 5;

    private static final ClusterStateMachine STATE_MACHINE = new ClusterStateMachine();

    private final RunServices services;

    /** The last proposal for each run and epoch, in the order of proposal. */
    private final Map<RunEpoch, Proposal> proposals = new LinkedHashMap<>();

    private final RunTimers timers = new RunTimers();
    private final StolenTimeRule stolenTimeRule = new StolenTimeRule();

    /** The latest results of {@link #getMaxWorkerCount}, oldest first. */
    private final Deque<Integer> workerCountSamples = new ArrayDeque<>(List.of(0));

    /** Since when the owner in each epoch has reached too few workers. */
    private Map<RunEpoch, Long> cutOffNanosByEpoch = Map.of();

    private Map<Long, QueueEntry> queue = Map.of();
    private long queueNanos;
    private long queueSequence;
    private long lastResolutionNanos;

    private record Proposal(Command command, long nanos) {}

    RunScheduler(RunServices services) {
        this.services = services;
        lastResolutionNanos = services.environment().getNanos();
    }

    void scheduleRuns(ClusterState state) {
        proposals
                .values()
                .removeIf(proposal -> services.environment().getNanos() - proposal.nanos() > RETRY_INTERVAL_NANOS);
        assignCoordinators(state);
        for (RunRecord run : state.runs()) {
            var admission = new RunEpoch(run.id(), ADMISSION_EPOCH);
            if (run.isAwaitingSnapshot()
                    && !Forks.awaitsParent(state, run)
                    && !proposals.containsKey(admission)
                    && state.getRecomputations(run.id()).isEmpty()) {
                proposeCommand(
                        admission,
                        Command.Recompute.createForSnapshot(run.id(), run.getCommittedTick())
                                .skipMissingSnapshots(run, services.isSnapshotMissing()));
            }
        }
        Environment environment = services.environment();
        if (environment.getNanos() - lastResolutionNanos > RETRY_INTERVAL_NANOS) {
            lastResolutionNanos = environment.getNanos();
            new OvercommitResolver(state, services.directory().getUsableWorkers(), timers, environment.getEpochMillis())
                    .planCommand()
                    .ifPresent(command -> services.commitLog().propose(command, _ -> {}));
        }
        // The id of a recomputation that is only predicted may go to another run.
        planAdmissions(predictState(state)).commandsByRun().forEach((runId, command) -> {
            if (runId < state.nextRunId()) {
                proposeCommand(new RunEpoch(runId, ADMISSION_EPOCH), command);
            }
        });
    }

    /** Called periodically on every coordinator. */
    void advanceTimers(ClusterState state) {
        timers.advanceTime(state, services.environment().getNanos());
        timers.retryRunsWithInputs(state, run -> hasInputs(state, run));
        workerCountSamples.addLast(getMaxWorkerCount());
        if (workerCountSamples.size() > WORKER_COUNT_SAMPLE_COUNT) {
            workerCountSamples.removeFirst();
        }
    }

    private boolean hasInputs(ClusterState state, RunRecord run) {
        return Stream.concat(
                        state.findGraph(run.getSpec().graphId()).orElseThrow().shards().stream(),
                        Stream.concat(
                                run.getSpec().modelJar().stream(),
                                Residency.findUnloadedScenario(run).map(ScenarioFile.Reference::blob).stream()))
                .noneMatch(services.blobs()::isMissing);
    }

    /** Plans like the leader, without proposing. A recent result is reused if it has all queued runs. */
    Map<Long, QueueEntry> describeQueue(ClusterState state) {
        long nowNanos = services.environment().getNanos();
        if (nowNanos - queueNanos > RETRY_INTERVAL_NANOS
                || state.runs().stream()
                        .anyMatch(run -> run.lifecycle().getState() == RunState.QUEUED
                                && (run.changeSequence() > queueSequence || !queue.containsKey(run.id())))) {
            queue = planAdmissions(state).entriesByRun();
            queueNanos = nowNanos;
            queueSequence = state.sequence();
        }
        return queue;
    }

    private AdmissionPlanner.Plan planAdmissions(ClusterState state) {
        return AdmissionPlanner.hasWaitingRuns(state)
                ? AdmissionPlanner.planAdmissions(
                        state,
                        services.directory().getUsableWorkers(),
                        timers,
                        this::selectPool,
                        services.environment().getEpochMillis())
                : new AdmissionPlanner.Plan(Map.of(), Map.of());
    }

    private List<String> selectPool(ClusterState state, RunRecord run) {
        return new WorkerSelector(services.directory(), services.blobs(), state)
                .extendPool(run, state.findGraph(run.getSpec().graphId()).orElseThrow(), List.of());
    }

    /** Returns the state after the proposals in flight. */
    private ClusterState predictState(ClusterState state) {
        ClusterState predicted = state;
        for (Proposal proposal : proposals.values()) {
            predicted = STATE_MACHINE.apply(predicted, proposal.command());
        }
        return predicted;
    }

    private void assignCoordinators(ClusterState state) {
        List<ClusterMessage.CoordinatorHeartbeat> heartbeats =
                services.directory().getCoordinatorHeartbeats();
        int maxWorkerCount = getMaxWorkerCount();
        // Workers that have just started reach the coordinators one by one, which does not mean that any is cut off.
        int establishedWorkerCount = Math.min(maxWorkerCount, Collections.min(workerCountSamples));
        var runCounts = new HashMap<NodeIdentity, Integer>();
        predictState(state)
                .getLiveRuns()
                .forEach(run ->
                        run.ownership().coordinator().ifPresent(owner -> runCounts.merge(owner, 1, Integer::sum)));
        int minStolenPercent = heartbeats.stream()
                .mapToInt(ClusterMessage.CoordinatorHeartbeat::stolenPercent)
                .min()
                .orElse(0);
        // Among equals the leader is the last choice: it serves the commit log, and its failure also costs an election.
        Comparator<ClusterMessage.CoordinatorHeartbeat> preference =
                Comparator.<ClusterMessage.CoordinatorHeartbeat>comparingInt(
                                heartbeat -> runCounts.getOrDefault(heartbeat.coordinator(), 0))
                        .thenComparingInt(heartbeat ->
                                Math.max(heartbeat.stolenPercent(), minStolenPercent + MAX_EXCESS_STOLEN_PERCENT))
                        .thenComparing(heartbeat -> services.commitLog()
                                .getLeaderName()
                                .equals(Optional.of(heartbeat.coordinator().name())));
        long nowNanos = services.environment().getNanos();
        Map<RunEpoch, Long> previousNanosByEpoch = cutOffNanosByEpoch;
        cutOffNanosByEpoch = new HashMap<>();
        stolenTimeRule.retainRuns(state.getLiveRuns());
        for (RunRecord run : state.getLiveRuns()) {
            // An owner that is cut off from workers which another coordinator reaches loses the run.
            int minWorkerCount = run.lifecycle().stall().isPresent()
                    ? establishedWorkerCount - establishedWorkerCount / 100
                    : Math.ceilDiv(establishedWorkerCount, 2);
            Optional<ClusterMessage.CoordinatorHeartbeat> ownerHeartbeat = heartbeats.stream()
                    .filter(heartbeat -> run.ownership().coordinator().equals(Optional.of(heartbeat.coordinator())))
                    .findAny();
            var epoch = new RunEpoch(run.id(), run.ownership().epoch());
            boolean hasOwner = ownerHeartbeat.isPresent();
            if (hasOwner && ownerHeartbeat.get().liveWorkerCount() < minWorkerCount) {
                long cutOffNanos = previousNanosByEpoch.getOrDefault(epoch, nowNanos);
                cutOffNanosByEpoch.put(epoch, cutOffNanos);
                hasOwner = nowNanos - cutOffNanos < CUT_OFF_TIMEOUT_NANOS;
            }
            if (hasOwner) {
                int idleStolenPercent = heartbeats.stream()
                        .filter(heartbeat -> !runCounts.containsKey(heartbeat.coordinator())
                                && heartbeat.liveWorkerCount() == maxWorkerCount)
                        .mapToInt(ClusterMessage.CoordinatorHeartbeat::stolenPercent)
                        .min()
                        .orElse(100);
                hasOwner = !stolenTimeRule.isMoveDue(
                        run, ownerHeartbeat.get().stolenPercent() - idleStolenPercent, nowNanos);
            }
            if (!hasOwner && !proposals.containsKey(epoch)) {
                heartbeats.stream()
                        .filter(heartbeat -> heartbeat.liveWorkerCount()
                                >= Math.max(minWorkerCount, maxWorkerCount - maxWorkerCount / 20))
                        .min(preference)
                        .map(ClusterMessage.CoordinatorHeartbeat::coordinator)
                        .ifPresent(coordinator -> {
                            runCounts.merge(coordinator, 1, Integer::sum);
                            proposeCommand(
                                    epoch,
                                    Command.AssignRun.createForRun(
                                            run,
                                            coordinator,
                                            ownerHeartbeat.isPresent(),
                                            services.environment().getEpochMillis()));
                        });
            }
        }
    }

    /** Returns the most workers that one coordinator reaches. */
    private int getMaxWorkerCount() {
        return services.directory().getCoordinatorHeartbeats().stream()
                .mapToInt(ClusterMessage.CoordinatorHeartbeat::liveWorkerCount)
                .max()
                .orElse(0);
    }

    private void proposeCommand(RunEpoch key, Command command) {
        proposals.put(key, new Proposal(command, services.environment().getNanos()));
        services.commitLog().propose(command, _ -> {});
    }
}
