package io.tickgraph.cli.check;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.CommittedTick;
import java.util.List;

/** The outcome of one request about a run. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Response.Status.class, name = "status"),
    @JsonSubTypes.Type(value = Response.Ticks.class, name = "ticks"),
    @JsonSubTypes.Type(value = Response.Shards.class, name = "shards"),
    @JsonSubTypes.Type(value = Response.Events.class, name = "events"),
    @JsonSubTypes.Type(value = Response.Failure.class, name = "failure")
})
sealed interface Response {
    /** Returns the highest tick that this response reports as committed, or -1. */
    static int getReportedTick(Response response) {
        return switch (response) {
            case Status status -> status.committedTick();
            case Ticks page ->
                page.ticks().stream().mapToInt(CommittedTick::tick).max().orElse(-1);
            default -> -1;
        };
    }

    /** {@code forkTick} is the last tick that the run shares with a parent, or -1. */
    record Status(RunState state, String reason, int committedTick, int finalTick, int forkTick) implements Response {}

    /** The committed ticks in the requested range {@code fromTick..toTick}. */
    record Ticks(int fromTick, int toTick, List<CommittedTick> ticks) implements Response {}

    /** The shards that have no replica. */
    record Shards(List<Integer> lostShards) implements Response {}

    /** The committed ticks at which the run resumed by itself. */
    record Events(List<Integer> resumeTicks) implements Response {}

    /** An error response, or with {@code httpStatus} 0 a connection failure or timeout. */
    record Failure(int httpStatus, String message) implements Response {}
}
