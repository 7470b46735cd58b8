package io.tickgraph.protocol.run.tick;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.TaskScope;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A run coordinator's view of the commit log, and its only way to change the run. One update is in flight at a time and is
 * repeated verbatim until its outcome is known, so changes apply in the order in which they were made.
 */
public final class RunUpdateProposer {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunUpdateProposer.class);

    private static final long RESERVED_BYTES = 16 << 10;
    private static final long RESERVED_BYTES_PER_SHARD = 128;

    private final Environment environment;
    private final CommitLog<ClusterState, Command> commitLog;

    private final List<RunChange> changes = new ArrayList<>();
    private final List<RunEvent> events = new ArrayList<>();
    private ClusterState cluster;
    private RunRecord run;
    private int liveRunCount;
    private long proposedSequence;
    private boolean hasFault;
    private Optional<String> lastLeaderName;

    /** Creates the change that ends the epoch, once no update is in flight. */
    private Optional<Supplier<RunChange>> finalChange = Optional.empty();

    public RunUpdateProposer(
            Environment environment, CommitLog<ClusterState, Command> commitLog, ClusterState cluster, RunRecord run) {
        this.environment = environment;
        this.commitLog = commitLog;
        this.cluster = cluster;
        this.run = run;

        lastLeaderName = commitLog.getLeaderName();
        liveRunCount = cluster.getLiveRuns().size();
    }

    public ClusterState getCluster() {
        return cluster;
    }

    public RunRecord getRun() {
        return run;
    }

    /** Returns the number of live runs at the last commit. */
    public int getLiveRunCount() {
        return liveRunCount;
    }

    /** Takes a newer state in which this epoch is still current. */
    public void handleState(ClusterState newCluster, RunRecord newRun) {
        cluster = newCluster;
        if (newRun.getCommittedTick() > run.getCommittedTick()) {
            liveRunCount = cluster.getLiveRuns().size();
        }
        run = newRun;
    }

    /** Returns the sequence of the update that will carry {@code change}. */
    public long addChange(RunChange change) {
        if (change instanceof RunChange.Commit commit) {
            long sizeBytes = isLarge(commit.frontier()) ? measureCommit(commit) : 0;
            if (sizeBytes > CommitLog.MAX_COMMAND_BYTES) {
                failRun(
                        commit.frontier().tick(),
                        "its commit needs " + sizeBytes + " bytes, but the limit is " + CommitLog.MAX_COMMAND_BYTES
                                + ". In thresholds by group, use fewer groups or a shorter window");
                return proposedSequence + 1;
            }
        }
        changes.add(change);
        return proposedSequence + 1;
    }

    /** Returns whether the next update has snapshots' frontiers, beside which a further frontier might not fit. */
    public boolean hasLargeSnapshot() {
        long sizeBytes = changes.stream()
                .mapToLong(change -> change instanceof RunChange.AddSnapshot added
                        ? estimateFrontierBytes(added.snapshot().frontier())
                        : 0)
                .sum();
        return sizeBytes > CommitLog.MAX_COMMAND_BYTES / 4;
    }

    /** Assumes that every shard has sent to every other. */
    private static long estimateFrontierBytes(Frontier frontier) {
        long shardCount = frontier.shards().size();
        return (long) frontier.globals().length * Long.BYTES
                + shardCount * (RESERVED_BYTES_PER_SHARD + shardCount / Byte.SIZE);
    }

    private static boolean isLarge(Frontier frontier) {
        return (long) frontier.globals().length * Long.BYTES > CommitLog.MAX_COMMAND_BYTES / 4;
    }

    /** Includes room for events and for the blobs of a snapshot, which has the same frontier. */
    private long measureCommit(RunChange.Commit commit) {
        var update = new Command.UpdateRun(run.id(), run.ownership().epoch(), proposedSequence, List.of(commit));
        return new ClusterStateMachine().encodeCommand(update).length
                + RESERVED_BYTES
                + RESERVED_BYTES_PER_SHARD * commit.frontier().shards().size();
    }

    /** Fails the run for a limit that {@code tick} exceeds, which casts no doubt on any result. */
    public void failRun(int tick, String cause) {
        if (!hasFault) {
            hasFault = true;
            String reason = "Cannot complete tick " + tick + ": " + cause;
            LOGGER.warn("runId={}: {}", run.id(), reason);
            changes.add(new RunChange.Fail(reason));
        }
    }

    public boolean isApplied(long updateSequence) {
        return run.ownership().updateSequence() >= updateSequence;
    }

    public boolean isIdle() {
        return isApplied(proposedSequence);
    }

    public void addEvent(RunEvent.Type type, int shard, int fromTick, int toTick, String worker, String detail) {
        events.add(new RunEvent(environment.getEpochMillis(), type, shard, fromTick, toTick, worker, detail));
    }

    /** Adds an event if the commit log has another leader than at the previous call. */
    public void recordElection() {
        commitLog.getLeaderName().ifPresent(leaderName -> {
            if (lastLeaderName.isPresent() && !lastLeaderName.get().equals(leaderName)) {
                String detail = leaderName + " replaces " + lastLeaderName.get() + " as the leader";
                addEvent(RunEvent.Type.ELECTION, -1, run.getCommittedTick(), run.getCommittedTick(), "", detail);
            }
            lastLeaderName = Optional.of(leaderName);
        });
    }

    /** Returns whether releases and commits have stopped for good in this epoch. */
    public boolean hasFault() {
        return hasFault;
    }

    /** Stops releases and commits, unless they have stopped. {@code createChange} is called when no update is in flight. */
    public void endEpoch(Supplier<RunChange> createChange) {
        if (!hasFault) {
            hasFault = true;
            finalChange = Optional.of(createChange);
        }
    }

    /** Proposes the accumulated changes. Requires {@link #isIdle}. */
    public void proposeChanges() {
        finalChange.map(Supplier::get).ifPresent(changes::add);
        finalChange = Optional.empty();
        if (!events.isEmpty()) {
            changes.addFirst(new RunChange.AddEvents(List.copyOf(events)));
            events.clear();
        }
        if (!changes.isEmpty()) {
            proposeUpdate(
                    new Command.UpdateRun(run.id(), run.ownership().epoch(), ++proposedSequence, List.copyOf(changes)));
            changes.clear();
        }
    }

    private void proposeUpdate(Command.UpdateRun update) {
        if (isApplied(update.sequence())) {
            return;
        }
        var attempt = new TaskScope(environment);
        Runnable retry = () -> attempt.close(() -> proposeUpdate(update));
        attempt.schedule(environment.getSettings().run().proposalTimeoutNanos(), retry);
        commitLog.propose(update, outcome -> {
            if (outcome.isEmpty()) {
                attempt.schedule(2 * environment.getSettings().run().stepIntervalNanos(), retry);
            }
        });
    }
}
