package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexView;
import java.util.Arrays;

/**
 * A multiplier on the strength of contacts. It applies once to an edge with a member at either end.
 *
 * @param membershipBit the bit of a membership mask that stands for {@code members}; 0 if everyone is a member
 * @param layerBits {@code membershipBit} for each of {@code layers}, otherwise 0
 * @param layerFactors by twice the layer, the multiplier for a member; each is followed by 1, for anyone else
 */
record Restriction(
        Activity activity,
        boolean[] layers,
        double factor,
        int membershipBit,
        Members members,
        int[] layerBits,
        double[] layerFactors) {
    static Restriction parseRestriction(
            Parameter table, Layers layers, Activity activity, int membershipBit, Members members) {
        var layerFlags = new boolean[layers.count()];
        layers.parseSet(table.get("layers")).stream().forEach(layer -> layerFlags[layer] = true);
        double factor = table.get("factor").isPresent() ? Parameters.parseMultiplier(table.get("factor")) : 0;
        var layerBits = new int[layers.count()];
        Arrays.setAll(layerBits, layer -> layerFlags[layer] ? membershipBit : 0);
        var layerFactors = new double[2 * layers.count()];
        Arrays.setAll(layerFactors, index -> index % 2 == 0 && layerFlags[index / 2] ? factor : 1);
        return new Restriction(activity, layerFlags, factor, membershipBit, members, layerBits, layerFactors);
    }

    /** Returns whether this scheduled restriction affected {@code person} in the tick before that of {@code view}. */
    boolean affectedPerson(Vertex view, VertexView person) {
        return activity.wasTriggeredFor(view, person) && members.test(person);
    }

    /** Returns {@link #affectedPerson} of each row as 1 or 0. */
    long[] flagAffected(VertexBlock block) {
        return activity.retainTriggeredBefore(block, members.flagMembers(block));
    }
}
