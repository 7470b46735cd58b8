package io.tickgraph.models.epidemic;

import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ScenarioHistory;

/** The declarations on which the seeds, interventions and signals of one stage are configured. */
record Configuration(
        ModelBuilder builder, Declarations declarations, Stage stage, PersonFields fields, Counting counting) {
    Configuration withStage(Stage other) {
        return new Configuration(builder, declarations, other, fields, counting);
    }

    /** Returns whether the stage precedes the scenario's own. */
    boolean isAncestor() {
        return stage.isAncestorIn(builder);
    }

    /** Returns whether release 0.1.0 stored the run, whose logs then determine the list of triggers. */
    boolean hasStoredTriggers() {
        return builder.getParameters().getHistory().version() == ScenarioHistory.FIRST_VERSION;
    }
}
