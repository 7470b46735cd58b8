package io.tickgraph.engine.signal;

import io.tickgraph.api.Attribute;
import io.tickgraph.api.ValueType;

/** Converts the raw values of graph columns to what the model API returns. */
public final class AttributeValues {
    private AttributeValues() {}

    public static long convertToLong(Attribute attribute, long rawValue) {
        checkInteger(attribute);
        return rawValue;
    }

    public static void checkInteger(Attribute attribute) {
        if (attribute.type() == ValueType.REAL) {
            throw new IllegalArgumentException("Attribute '" + attribute.name() + "' is real; use getDouble");
        }
    }

    public static double convertToDouble(Attribute attribute, long rawValue) {
        return attribute.type() == ValueType.REAL ? Double.longBitsToDouble(rawValue) : (double) rawValue;
    }
}
