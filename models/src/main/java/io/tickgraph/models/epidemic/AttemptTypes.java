package io.tickgraph.models.epidemic;

import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.event.EventProgram;

/**
 * The signal types of the event method. Every scenario declares both, since a fork may switch between them.
 *
 * @param uniform has no payload, and infects any susceptible recipient
 * @param detailed has the two words of an {@link Exposure} and a threshold
 */
record AttemptTypes(SignalType uniform, SignalType detailed) {
    /** Also adds the stages to {@code tracingTypes}, whose number can grow in a fork. */
    static AttemptTypes declareTypes(Configuration configuration, TracingTypes tracingTypes) {
        ModelBuilder builder = configuration.builder();
        var types = new AttemptTypes(
                builder.addSignalType("attempt", 0).sendPerEdge().buildCombined(),
                builder.addSignalType("detailed_attempt", EventProgram.WORD_COUNT * Long.BYTES)
                        .sendPerEdge()
                        .buildUncombined(EventProgram.WORD_COUNT));
        configuration.stage().listLineage().forEach(tracingTypes::addStage);
        return types;
    }
}
