package io.tickgraph.server.api;

/**
 * A takeover, replay, migration, pause or other event of a run.
 *
 * @param time ISO 8601, in UTC
 * @param shard -1 if the event concerns the whole run
 */
public record EventStatus(String time, String type, int shard, int fromTick, int toTick, String worker, String detail) {
    public EventStatus withDetail(String newDetail) {
        return new EventStatus(time, type, shard, fromTick, toTick, worker, newDetail);
    }
}
