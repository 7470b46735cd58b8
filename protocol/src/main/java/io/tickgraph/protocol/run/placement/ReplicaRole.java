package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.message.Role;

/** Why a worker is a member of a shard. Workers see only the {@link Role}, which says what to do. */
public enum ReplicaRole {
    /** Replaces an absent member that is expected back, and so does without the graph file. */
    SUBSTITUTE(Role.SUBSTITUTE),
    STORAGE(Role.STORAGE),
    AUDITOR(Role.AUDITOR),
    /** A storage member that executes in spare resources. Only {@link ReserveRule} assigns it, after all other rules. */
    RESERVE(Role.RESERVE),
    /** Follows a heavy shard, or verifies every tick. */
    STANDBY(Role.STANDBY),
    /** Replays because the primary is suspect, and takes over if it fails. */
    CANDIDATE(Role.SUCCESSOR),
    /** The target of a migration, which takes over once it has caught up. */
    SUCCESSOR(Role.SUCCESSOR),
    /** An absent primary, which keeps its executor and becomes the successor when it returns. */
    FORMER_PRIMARY(Role.STANDBY),
    PRIMARY(Role.PRIMARY);

    private final Role workerRole;

    ReplicaRole(Role workerRole) {
        this.workerRole = workerRole;
    }

    public Role getWorkerRole() {
        return workerRole;
    }

    boolean hasExecutor() {
        return workerRole.hasExecutor();
    }

    /** Returns whether the executor yields its memory to a new primary. */
    boolean isOptionalExecutor() {
        return this == AUDITOR || this == RESERVE || this == STANDBY || this == CANDIDATE;
    }

    boolean isNextPrimary() {
        return this == CANDIDATE || this == SUCCESSOR || this == FORMER_PRIMARY;
    }

    /** The transition table. */
    boolean canBecome(ReplicaRole next) {
        return switch (next) {
            case SUBSTITUTE, RESERVE -> false;
            case STORAGE, STANDBY, PRIMARY -> true;
            case AUDITOR -> this == STORAGE;
            case CANDIDATE, SUCCESSOR -> this != PRIMARY;
            case FORMER_PRIMARY -> this == PRIMARY;
        };
    }
}
