package io.tickgraph.protocol.state;

/**
 * Something that happened to a run, for display.
 *
 * @param shard -1 if the event concerns the whole run
 * @param worker empty if the event concerns no single worker
 */
public record RunEvent(long epochMillis, Type type, int shard, int fromTick, int toTick, String worker, String detail) {
    /** The kinds of event. */
    public enum Type {
        TAKEOVER,
        REPLAY,
        MIGRATION,
        PAUSE,
        RESUME,
        CORRUPTION,
        DIVERGENCE
    }
}
