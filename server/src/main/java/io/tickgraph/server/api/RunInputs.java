package io.tickgraph.server.api;

import io.tickgraph.scenario.Lineages;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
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
     * @param scenarioJson empty in the ancestors of a long lineage; see {@link Lineages}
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

    /** Returns the scenarios, without their jars, by the first tick that each governs. */
    public NavigableMap<Integer, Scenario> parseLineage() {
        if (!Lineages.isListed(segments.size() - 1)) {
            return Lineages.deriveLineage(Scenario.parseJson(segments.getLast().scenarioJson()));
        }
        var scenarios = new TreeMap<Integer, Scenario>();
        segments.forEach(segment -> scenarios.put(segment.firstTick(), Scenario.parseJson(segment.scenarioJson())));
        return scenarios;
    }
}
