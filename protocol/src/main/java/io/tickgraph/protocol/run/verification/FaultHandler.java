package io.tickgraph.protocol.run.verification;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.state.FaultHistories;
import io.tickgraph.protocol.state.FaultyMachines;
import io.tickgraph.protocol.state.Progress;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.protocol.verification.FaultAction;
import io.tickgraph.protocol.verification.FaultHistory;
import io.tickgraph.protocol.verification.FaultKind;
import io.tickgraph.protocol.verification.FaultPolicy;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends an epoch at its first fault, with the change and the events for the action that {@link FaultPolicy} selects. */
public final class FaultHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(FaultHandler.class);

    private final RunUpdateProposer proposer;
    private final VerificationPolicy policy;

    /** The first difference in a jar's replay that a worker has repeated. It shows that the tick may be irreproducible. */
    private Report.@Nullable Corruption firstJarDifference;

    public FaultHandler(RunUpdateProposer proposer) {
        this.proposer = proposer;
        policy = proposer.getRun().getSpec().getPolicy();
    }

    /** Records damage that a worker repairs by itself. A jar's second difference counts on any worker and in any shard. */
    public void handleCorruption(Report.Corruption corruption) {
        int shard = corruption.shard();
        int tick = corruption.tick();
        String workerName = corruption.sender().workerName();
        proposer.addEvent(RunEvent.Type.CORRUPTION, shard, tick, tick, workerName, corruption.detail());
        if (!corruption.isDifference() || proposer.getRun().getSpec().modelJar().isEmpty()) {
            return;
        }
        Report.Corruption first = firstJarDifference;
        if (first == null) {
            firstJarDifference = corruption;
        } else if (first.shard() != shard || first.tick() != tick) {
            String observation = "replays of two ticks produced other results than the recorded executions";
            reportFault(Report.Fault.createDifference(shard, tick, observation), workerName, List.of());
        }
    }

    /** {@code executors} are the worker whose result or report is the fault, and then the shard's primary if it is another. */
    public void reportFault(Report.Fault reported, String workers, List<NodeIdentity> executors) {
        Report.Corruption first = firstJarDifference;
        Report.Fault fault = first != null && reported.kind() == FaultKind.DIFFERENCE && first.tick() < reported.tick()
                ? new Report.Fault(first.shard(), first.tick(), reported.cause(), FaultKind.DIFFERENCE)
                : reported;
        proposer.endEpoch(() -> createChange(fault, workers, executors));
    }

    /** Called when no commit is in flight, so that the run's record tells whether the fault's tick is committed. */
    private RunChange createChange(Report.Fault fault, String workers, List<NodeIdentity> executors) {
        RunRecord run = proposer.getRun();
        int shard = fault.shard();
        int tick = fault.tick();
        FaultHistory history = FaultHistories.readHistory(run, shard, tick, fault.isRepeated());
        FaultAction action = FaultPolicy.selectAction(policy, fault.kind(), history);
        String reason = "Fault in " + (shard < 0 ? "" : "shard " + shard + " at ") + "tick " + tick
                + (workers.isEmpty() ? "" : " on " + workers) + ": " + fault.cause();
        LOGGER.warn("runId={} action={}: {}", run.id(), action, reason);
        proposer.addEvent(selectEventType(fault.kind(), action), shard, tick, tick, "", reason);
        int attemptCount = history.attempts().corruptCount();
        return switch (action) {
            // The worker took the tick for uncommitted and has stopped. Its next executor replays the tick again.
            case REPLAY_AGAIN, DISCARD_AS_CORRUPT ->
                createDiscard(reason, tick, selectSuspects(fault.kind(), history, executors));
            case EXECUTE_AGAIN -> new RunChange.ReportFault(tick, reason, shard, selectAvoidedMachines(executors));
            case MARK_SUSPECT -> new RunChange.ReportFault(tick, reason, shard);
            case FAIL ->
                new RunChange.Fail(
                        attemptCount < FaultPolicy.MAX_CORRUPT_DISCARDS
                                ? reason
                                : FaultPolicy.describeExhaustion(reason));
        };
    }

    private static RunEvent.Type selectEventType(FaultKind kind, FaultAction action) {
        if (kind == FaultKind.CORRUPT_MEMORY
                || action == FaultAction.DISCARD_AS_CORRUPT
                || action == FaultAction.REPLAY_AGAIN) {
            return RunEvent.Type.CORRUPTION;
        }
        return kind == FaultKind.DIFFERENCE ? RunEvent.Type.DIVERGENCE : RunEvent.Type.ERROR;
    }

    /** Returns those of {@code executors} of which one has miscalculated, or none if the fault does not show that. */
    private List<NodeIdentity> selectSuspects(FaultKind kind, FaultHistory history, List<NodeIdentity> executors) {
        if (!policy.attributesDifferencesToMachines() || !kind.isAmbiguous()) {
            return List.of();
        }
        if (history.tickStatus() == FaultHistory.TickStatus.AGREED_BY_TWO_MACHINES) {
            return executors.stream().limit(1).toList();
        }
        // A primary's worker differs from its own record or from that of a former primary, which is unknown.
        return executors.size() == 2 ? executors : List.of();
    }

    /** Returns the machine that has reported an exception, if two others remain to execute and verify the next attempt. */
    private List<String> selectAvoidedMachines(List<NodeIdentity> executors) {
        return policy.attributesDifferencesToMachines()
                        && proposer.getRun().submission().replicaCount() == Submission.FULL_REPLICA_COUNT
                ? executors.stream().limit(1).map(NodeIdentity::machine).toList()
                : List.of();
    }

    /** Returns the discard, and adds an event for each of {@code suspects} that it shows to be faulty or untrusted. */
    private RunChange createDiscard(String reason, int tick, List<NodeIdentity> suspects) {
        RunRecord run = proposer.getRun();
        List<String> machines =
                suspects.stream().map(NodeIdentity::machine).distinct().toList();
        var discards = new ArrayList<>(run.progress().discards());
        FaultyMachines before = FaultyMachines.findInDiscards(discards);
        discards.add(new Progress.Discard(run.getCommittedTick(), run.getCommittedTick(), 0, machines));
        FaultyMachines after = FaultyMachines.findInDiscards(discards);
        for (NodeIdentity suspect : suspects) {
            after.describeChange(before, suspect)
                    .ifPresent(detail ->
                            proposer.addEvent(RunEvent.Type.CORRUPTION, -1, tick, tick, suspect.name(), detail));
        }
        return new RunChange.DiscardTicks(reason, machines);
    }
}
