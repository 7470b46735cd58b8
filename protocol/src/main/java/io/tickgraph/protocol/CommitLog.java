package io.tickgraph.protocol;

import java.util.Optional;
import java.util.function.Consumer;

/**
 * A coordinator's access to the replicated state machine. Called on the event loop, where the callbacks also run.
 *
 * @param <S> the immutable state
 * @param <C> the commands, which are idempotent because one proposal may be applied more than once
 */
public interface CommitLog<S, C> {
    String ROLLBACK_ADVICE = "Several coordinator disks were rolled back to outdated data directories. Stop all"
            + " coordinators, and follow \"Several outdated coordinators\" in docs/operations.md.";

    /** The largest encoded command that the log accepts. */
    int MAX_COMMAND_BYTES = 15 << 20;

    /** Returns the locally applied state, which may be stale but contains only committed commands. */
    S getLocalState();

    /** Returns the lineage of a state at least as new as any returned so far. A log that cannot diverge needs none. */
    default LogLineage getLocalLineage() {
        return LogLineage.EMPTY;
    }

    /** Returns the latest position that this coordinator has applied, including before its restart. */
    default LogPosition getWitnessedPosition() {
        return LogPosition.NONE;
    }

    /** Registers the callback that runs after the local state changes. Several changes may share one call. */
    void setListener(Runnable listener);

    /**
     * Appends {@code command}, from any coordinator. {@code callback} gets a local state that includes it, or, within a
     * few seconds, an empty value if the outcome is unknown.
     */
    void propose(C command, Consumer<Optional<S>> callback);

    /** Gets a state that includes every command committed before this call, or an empty value without a quorum. */
    void readLinearizable(Consumer<Optional<S>> callback);

    /** Returns the process name of the presumed leader. A hint: two processes may each presume to lead. */
    Optional<String> getLeaderName();
}
