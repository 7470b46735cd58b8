package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.TaskScope;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A run coordinator's view of the commit log, and its only way to change it. One update is in flight at a time and is
 * repeated verbatim until its outcome is known, so changes apply in the order in which they were made.
 */
final class RunLedger {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunLedger.class);
    private static final long RETRY_DELAY_NANOS = 20 * MILLISECOND_NANOS;

    /** A proposal that takes longer may be waiting for a paused leader, so it is made again. */
    private static final long PROPOSAL_TIMEOUT_NANOS = 300 * MILLISECOND_NANOS;

    final RunServices services;
    final TaskScope scope;
    final RunEpoch epoch;
    final RunSpec spec;
    final GraphRecord graph;
    ClusterState cluster;
    RunRecord run;

    private final List<RunChange> changes = new ArrayList<>();
    private final List<RunEvent> events = new ArrayList<>();
    private long proposedSequence;
    private boolean hasFault;

    RunLedger(RunServices services, ClusterState cluster, RunRecord run) {
        this.services = services;
        this.cluster = cluster;
        this.run = run;
        scope = new TaskScope(services.environment());
        epoch = new RunEpoch(run.id(), run.ownership().epoch());
        spec = run.getSpec();
        graph = cluster.findGraph(spec.graphId()).orElseThrow();
    }

    long getNanos() {
        return scope.getNanos();
    }

    /** Returns whether no reachable process holds {@code blob}. */
    boolean isBlobLost(BlobRef blob) {
        return services.blobs().getHolderNames(blob).isEmpty();
    }

    /** Returns the sequence of the update that will carry {@code change}. */
    long addChange(RunChange change) {
        changes.add(change);
        return proposedSequence + 1;
    }

    boolean isApplied(long updateSequence) {
        return run.ownership().updateSequence() >= updateSequence;
    }

    boolean isIdle() {
        return isApplied(proposedSequence);
    }

    void addEvent(RunEvent.Type type, int shard, int fromTick, int toTick, String worker, String detail) {
        events.add(new RunEvent(scope.getEpochMillis(), type, shard, fromTick, toTick, worker, detail));
    }

    /** Returns whether releases and commits have stopped for good in this epoch. */
    boolean hasFault() {
        return hasFault;
    }

    void reportFault(int shard, int tick, String workers, String cause) {
        reportFault(new Report.Fault(shard, tick, cause, Report.Fault.Kind.UNCONFIRMED), workers);
    }

    void reportFault(Report.Fault fault, String workers) {
        if (!hasFault) {
            hasFault = true;
            int shard = fault.shard();
            int tick = fault.tick();
            String reason = "Fault in " + (shard < 0 ? "" : "shard " + shard + " at ") + "tick " + tick
                    + (workers.isEmpty() ? "" : " on " + workers) + ": " + fault.cause();
            LOGGER.warn("runId={}: {}", run.id(), reason);
            boolean isCorruption = fault.kind() == Report.Fault.Kind.CORRUPTION;
            addEvent(isCorruption ? RunEvent.Type.CORRUPTION : RunEvent.Type.DIVERGENCE, shard, tick, tick, "", reason);
            addChange(
                    switch (fault.kind()) {
                        case CORRUPTION -> new RunChange.DiscardTicks(reason);
                        case UNCONFIRMED -> new RunChange.ReportFault(tick, reason);
                        case PERMANENT -> new RunChange.Fail(reason);
                    });
        }
    }

    /** Proposes the accumulated changes. Requires {@link #isIdle}. */
    void proposeChanges() {
        if (!events.isEmpty()) {
            changes.addFirst(new RunChange.AddEvents(List.copyOf(events)));
            events.clear();
        }
        if (!changes.isEmpty()) {
            proposeUpdate(new Command.UpdateRun(run.id(), epoch.epoch(), ++proposedSequence, List.copyOf(changes)));
            changes.clear();
        }
    }

    private void proposeUpdate(Command.UpdateRun update) {
        if (isApplied(update.sequence())) {
            return;
        }
        var attempt = new TaskScope(scope);
        Runnable retry = () -> attempt.close(() -> proposeUpdate(update));
        attempt.schedule(PROPOSAL_TIMEOUT_NANOS, retry);
        services.commitLog().propose(update, outcome -> {
            if (outcome.isEmpty()) {
                attempt.schedule(RETRY_DELAY_NANOS, retry);
            }
        });
    }
}
