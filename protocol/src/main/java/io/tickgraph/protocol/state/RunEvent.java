package io.tickgraph.protocol.state;

import io.tickgraph.storage.StoredTag;
import java.util.Optional;

/**
 * Something that happened to a run, for display.
 *
 * @param shard -1 if the event concerns the whole run
 * @param worker empty if the event concerns no single worker
 * @param delay empty until a {@link DelayMeter} has measured it
 */
public record RunEvent(
        long epochMillis,
        Type type,
        int shard,
        int fromTick,
        int toTick,
        String worker,
        String detail,
        Optional<Delay> delay) {
    /** Starts the detail of a pause or resumption that a client requested. */
    public static final String USER_REQUEST_PREFIX = "by the user";

    public RunEvent(long epochMillis, Type type, int shard, int fromTick, int toTick, String worker, String detail) {
        this(epochMillis, type, shard, fromTick, toTick, worker, detail, Optional.empty());
    }

    /** The run reached {@code recoveryTick} {@code millis} late. All events of one interruption have the same delay. */
    public record Delay(long millis, int recoveryTick) {}

    /** A migration is prepared while the run continues, and a verification event accompanies a commit. */
    public boolean mayDelayRun() {
        return type != Type.MIGRATION && type != Type.VERIFICATION;
    }

    RunEvent withDelay(Optional<Delay> value) {
        return new RunEvent(epochMillis, type, shard, fromTick, toTick, worker, detail, value);
    }

    /** The kinds of event. */
    public enum Type {
        @StoredTag(0xa4f9f04b)
        TAKEOVER,
        @StoredTag(0x4ba1a79e)
        REPLAY,
        @StoredTag(0x02cce1c3)
        MIGRATION,
        @StoredTag(0x8705d59c)
        PAUSE,
        @StoredTag(0x4ab2554d)
        RESUME,
        @StoredTag(0xafb7878c)
        CORRUPTION,
        @StoredTag(0xecea3d8c)
        DIVERGENCE,
        @StoredTag(1)
        PREEMPTION,
        /** Another coordinator has taken over the run from one that has failed or restarted. */
        @StoredTag(2)
        FAILOVER,
        /** Another coordinator has become the leader of the commit log. */
        @StoredTag(3)
        ELECTION,
        /** The run has moved from a live coordinator to one that can drive more workers. */
        @StoredTag(4)
        REASSIGNMENT,
        /** An exception or an exceeded limit, as opposed to two executions whose results differ. */
        @StoredTag(5)
        ERROR,
        /** Commits have begun or ceased to include ticks that were executed only once. */
        @StoredTag(6)
        VERIFICATION,
        /** The run's coordinator and its workers have all restarted. It replaces the failover of that coordinator. */
        @StoredTag(16)
        RESTART
    }
}
