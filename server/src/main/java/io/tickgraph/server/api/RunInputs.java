package io.tickgraph.server.api;

import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What determines the results of a run.
 *
 * @param segments one for a plain run; for a fork, its ancestors' followed by its own
 * @param parentRunId as in {@link RunStatus}
 */
public record RunInputs(String graphId, List<Segment> segments, long parentRunId) {
    /**
     * The scenario that governs the ticks from {@code firstTick} up to the next segment.
     *
     * @param runId the run that executed them, or -1
     * @param resultSchema as in {@link io.tickgraph.protocol.state.RunSpec}
     */
    public record Segment(
            int firstTick, String scenarioJson, @Nullable BlobRef modelJar, long runId, byte[] resultSchema) {
        public Segment {
            // A coordinator of release 0.2.0 does not send it.
            resultSchema = Objects.requireNonNullElse(resultSchema, new byte[0]);
        }
    }
}
