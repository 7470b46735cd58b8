package io.tickgraph.protocol.state;

import java.util.List;

/** The blob of a {@link SweepRecord.Batch}: what a worker needs to execute its tasks. */
public record TaskInputs(GraphRecord graph, RunLabels labels, long epochMillis, List<Member> members) {
    private static final VersionedCodec<TaskInputs> CODEC = new VersionedCodec<>(TaskInputs.class);

    /** {@code lineage} ascends from tick 0, and ends with the member's own scenario. */
    public record Member(ScenarioSource source, List<Segment> lineage) {}

    /** A scenario, and the first tick that it governs. */
    public record Segment(int firstTick, String scenarioJson) {}

    public byte[] encode() {
        return CODEC.encodeCompressed(this);
    }

    public static TaskInputs decode(byte[] content) {
        return CODEC.decodeCompressed(content);
    }
}
