package io.tickgraph.protocol.state;

import io.tickgraph.storage.StoredTag;

/**
 * Something that happened to a run, for display.
 *
 * @param shard -1 if the event concerns the whole run
 * @param worker empty if the event concerns no single worker
 */
public record RunEvent(long epochMillis, Type type, int shard, int fromTick, int toTick, String worker, String detail) {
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
        PREEMPTION
    }
}
