package io.tickgraph.models;

import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.InvalidInputException;

/** Validated access to edge weights. */
public final class EdgeWeights {
    private EdgeWeights() {}

    /** Returns the value of {@code attribute}. A negative or non-finite value fails the run. */
    public static double getWeight(Edge edge, EdgeAttribute attribute) {
        double weight = edge.getDouble(attribute);
        if (!(weight >= 0 && weight <= Double.MAX_VALUE)) {
            throw createError(edge, attribute, weight);
        }
        return weight;
    }

    private static InvalidInputException createError(Edge edge, EdgeAttribute attribute, double weight) {
        return new InvalidInputException("The edge from id=" + edge.getSourceId() + " to id=" + edge.getTargetId()
                + " has " + attribute.name() + "=" + weight + ", expected a finite number >= 0");
    }
}
