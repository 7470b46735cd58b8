package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexAttribute;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The state machine of a disease, independent of the format that it was read from. States are indexes. */
record Disease(List<String> states, int initialState, List<Transmission> transmissions, List<Transition> transitions) {
    static final int MAX_STATE_COUNT = 4096;

    /** A signal from {@code contact} on one of {@code layers} moves its recipient at {@code rate} per tick. */
    record Transmission(BitSet from, int to, BitSet contact, BitSet layers, double rate) {}

    /**
     * One branch out of a state.
     *
     * @param probability null for the remainder of the other branches
     * @param isSevere whether the severity of the variant multiplies {@code probability}
     * @param source the scenario node, for error messages
     */
    record Transition(
            int from,
            int to,
            @Nullable StratifiedValue probability,
            boolean isSevere,
            DwellTime dwell,
            Parameter source) {}

    /** Reuses the dwell times of {@code earlierTransitions} that are equal at the same index, since tabulating one is slow. */
    static Disease parseDisease(
            Parameter model, List<VertexAttribute> attributes, Layers layers, List<Transition> earlierTransitions) {
        List<String> states = parseStateNames(Parameters.getElements(model.get("states")));
        var transmissions = new ArrayList<Transmission>();
        for (Parameter entry : model.get("transmissions").asList()) {
            transmissions.add(new Transmission(
                    Parameters.parseNames(entry.get("from"), states),
                    Parameters.parseName(entry.get("to"), states),
                    Parameters.parseNames(entry.get("contact"), states),
                    layers.parseSet(entry.get("layers")),
                    Hazard.convertToRate(entry.get("probability").asDoubleIn(0, 1))));
        }
        var transitions = new ArrayList<Transition>();
        for (Parameter entry : model.get("transitions").asList()) {
            Parameter probability = entry.get("probability");
            transitions.add(new Transition(
                    Parameters.parseName(entry.get("from"), states),
                    Parameters.parseName(entry.get("to"), states),
                    probability.isPresent()
                            ? StratifiedValue.parseValue(probability, attributes, value -> value.asDoubleIn(0, 1))
                            : null,
                    entry.get("severe").asBooleanOr(false),
                    Optional.of(transitions.size())
                            .filter(index -> index < earlierTransitions.size())
                            .map(earlierTransitions::get)
                            .filter(earlier -> Parameters.areEqual(
                                    entry.get("dwell"), earlier.source().get("dwell")))
                            .map(Transition::dwell)
                            .orElseGet(() -> DwellTime.parseDwell(entry.get("dwell"), attributes)),
                    entry));
        }
        return new Disease(states, 0, transmissions, transitions);
    }

    static List<String> parseStateNames(List<Parameter> parameters) {
        var names = new LinkedHashSet<String>();
        for (Parameter parameter : parameters) {
            String name = parameter.asString();
            if (!name.matches("[\\p{L}\\p{N}_][^\\p{Cntrl},\"]*") || name.equals("tick") || name.equals("digest")) {
                throw parameter.createError(
                        "a state name must start with a letter, digit or '_', contain no comma, quote or"
                                + " control character, and differ from 'tick' and 'digest'; found '" + name + "'");
            }
            if (!names.add(name)) {
                throw parameter.createError("duplicate state '" + name + "'");
            }
            if (names.size() > MAX_STATE_COUNT) {
                throw parameter.createError(
                        "expected at most " + MAX_STATE_COUNT + " states, found " + parameters.size());
            }
        }
        return List.copyOf(names);
    }
}
