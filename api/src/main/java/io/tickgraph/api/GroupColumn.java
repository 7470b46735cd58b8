package io.tickgraph.api;

import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * A column by which a {@link CounterTable} groups.
 *
 * @param attribute the name, type and labels; its index is -1 if the column is no attribute of the graph
 * @param function the value for a vertex, at the moment of {@link Vertex#addToCounter}. Before a change that moves a
 *     vertex to another group, subtract it from its gauges, and add it again afterwards.
 */
public record GroupColumn(VertexAttribute attribute, ToLongFunction<VertexState> function) {
    private record AttributeReader(VertexAttribute attribute) implements ToLongFunction<VertexState> {
        @Override
        public long applyAsLong(VertexState vertex) {
            return vertex.getLong(attribute);
        }
    }

    public static GroupColumn ofAttribute(VertexAttribute attribute) {
        return new GroupColumn(attribute, new AttributeReader(attribute));
    }

    public static GroupColumn ofInteger(String name, ToLongFunction<VertexState> function) {
        return new GroupColumn(new VertexAttribute(-1, name, ValueType.INTEGER, List.of()), function);
    }

    /** {@code function} returns the index of a label. */
    public static GroupColumn ofCategory(String name, List<String> labels, ToLongFunction<VertexState> function) {
        int labelCount = labels.size();
        return new GroupColumn(
                new VertexAttribute(-1, name, ValueType.CATEGORY, List.copyOf(labels)),
                vertex -> Objects.checkIndex(function.applyAsLong(vertex), labelCount));
    }

    /** Returns whether the function only reads the column's attribute, so that an engine need not call it. */
    boolean isGraphAttribute() {
        return function instanceof AttributeReader reader && reader.attribute.equals(attribute);
    }

    /** Returns the function, which throws if the column has labels and the result is the index of none. */
    ToLongFunction<VertexState> getCheckedFunction() {
        if (attribute.type() != ValueType.CATEGORY || isGraphAttribute()) {
            return function;
        }
        int labelCount = attribute.labels().size();
        return vertex -> {
            long index = function.applyAsLong(vertex);
            if (index < 0 || index >= labelCount) {
                throw new IndexOutOfBoundsException("Group column '" + attribute.name() + "' has no label with index="
                        + index + "; labelCount=" + labelCount);
            }
            return index;
        };
    }

    /** Excludes the components whose hash codes differ between processes. */
    @Override
    public int hashCode() {
        return attribute.name().hashCode();
    }
}
