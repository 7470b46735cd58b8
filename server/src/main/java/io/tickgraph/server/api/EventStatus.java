package io.tickgraph.server.api;

/**
 * A takeover, replay, migration, pause or other event of a run.
 *
 * @param time ISO 8601, in UTC
 * @param shard -1 if the event concerns the whole run
 * @param lostMillis by how much the interruption that contains the event delayed the run; -1 if that is unknown
 * @param recoveryTick the tick at which {@code lostMillis} was measured, which identifies the interruption, or -1
 * @param ongoing whether the interruption has yet to end
 */
public record EventStatus(
        String time,
        String type,
        int shard,
        int fromTick,
        int toTick,
        String worker,
        String detail,
        long lostMillis,
        int recoveryTick,
        boolean ongoing) {
    public EventStatus withDetail(String newDetail) {
        return new EventStatus(
                time, type, shard, fromTick, toTick, worker, newDetail, lostMillis, recoveryTick, ongoing);
    }
}
