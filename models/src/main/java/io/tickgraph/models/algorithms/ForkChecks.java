package io.tickgraph.models.algorithms;

import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;
import java.util.Optional;

/** Refuses the overrides of a fork that could no longer take effect. */
final class ForkChecks {
    private ForkChecks() {}

    /** Returns the parent of a fork, unless an earlier release stored the fork without these checks. */
    static Optional<ScenarioHistory.Ancestor> findParent(ModelBuilder builder) {
        return builder.getParameters().getHistory().ancestors().reversed().stream()
                .findFirst()
                .filter(_ -> builder.isSubmittedAfter(ScenarioHistory.THIRD_VERSION));
    }

    /** Returns the id of the vertex {@code source}, which acts only in tick 0. */
    static long requireSourceId(ModelBuilder builder) {
        Parameter source = builder.getParameters().get("source");
        long sourceId = builder.requireVertexId(source);
        if (findParent(builder)
                .filter(parent -> builder.requireVertexId(parent.parameters().get("source")) != sourceId)
                .isPresent()) {
            throw source.createError("a fork cannot change the source, which acts in tick 0; start a new run");
        }
        return sourceId;
    }
}
