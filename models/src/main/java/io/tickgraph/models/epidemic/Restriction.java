package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexView;

/**
 * A multiplier on the strength of contacts. It applies once to an edge with a member at either end.
 *
 * @param membershipBit the bit of a membership mask that stands for {@code members}; 0 if everyone is a member
 */
record Restriction(Activity activity, boolean[] layers, double factor, int membershipBit, Members members) {
    static Restriction parseRestriction(
            Parameter table, Layers layers, Activity activity, int membershipBit, Members members) {
        var layerFlags = new boolean[layers.count()];
        layers.parseSet(table.get("layers")).stream().forEach(layer -> layerFlags[layer] = true);
        Parameter factor = table.get("factor");
        return new Restriction(
                activity,
                layerFlags,
                factor.isPresent() ? Parameters.parseMultiplier(factor) : 0,
                membershipBit,
                members);
    }

    /** Returns whether this scheduled restriction affected {@code person} in the tick before that of {@code view}. */
    boolean affectedPerson(Vertex view, VertexView person) {
        return activity.wasTriggeredFor(view, person) && members.test(person);
    }
}
