package io.tickgraph.api;

import java.util.List;

/** An attribute that {@link Edge} reads. */
public record EdgeAttribute(int index, String name, ValueType type, List<String> labels) implements Attribute {
    /** Excludes the components whose hash codes differ between processes. */
    @Override
    public int hashCode() {
        return name.hashCode();
    }
}
