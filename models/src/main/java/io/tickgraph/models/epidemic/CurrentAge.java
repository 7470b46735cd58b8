package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexState;
import io.tickgraph.api.VertexView;
import java.util.ArrayList;
import java.util.List;

/** With demography, a stage's attributes have a substitute for the age, which is read from a field. */
final class CurrentAge {
    /** It follows the {@link PersonFields}. */
    static final Field FIELD = new Field(5, "age", FieldType.UINT16, List.of());

    private static final int ATTRIBUTE_INDEX = -1;

    private CurrentAge() {}

    static List<VertexAttribute> replaceAge(Parameter model, GraphSchema graph) {
        var attributes = new ArrayList<>(graph.vertexAttributes());
        if (model.get("demography").isPresent()) {
            VertexAttribute age = parseInitialAge(model, graph);
            attributes.set(age.index(), new VertexAttribute(ATTRIBUTE_INDEX, age.name(), ValueType.INTEGER, List.of()));
        }
        return attributes;
    }

    static VertexAttribute parseInitialAge(Parameter model, GraphSchema graph) {
        Parameter name = model.get("demography").get("age_attribute");
        VertexAttribute age = Attributes.findAttribute(name, name.asStringOr("age"), graph.vertexAttributes());
        if (age.type() != ValueType.INTEGER) {
            throw name.createError("expected an integer attribute with the age in years, but '" + age.name()
                    + "' has type " + age.type());
        }
        return age;
    }

    static boolean isCurrentAge(VertexAttribute attribute) {
        return attribute.index() == ATTRIBUTE_INDEX;
    }

    /** Reads any attribute of a stage. */
    static long getLong(VertexView person, VertexAttribute attribute) {
        return isCurrentAge(attribute) && person instanceof VertexState state
                ? state.getLong(FIELD)
                : person.getLong(attribute);
    }

    static long[] readLongs(VertexBlock block, VertexAttribute attribute) {
        return isCurrentAge(attribute) ? block.readLongs(FIELD) : block.readLongs(attribute);
    }

    static double[] readDoubles(VertexBlock block, VertexAttribute attribute) {
        if (!isCurrentAge(attribute)) {
            return block.readDoubles(attribute);
        }
        long[] ages = block.readLongs(FIELD);
        double[] values = block.createDoubleColumn();
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            values[row] = (double) ages[row];
        }
        return values;
    }

    static double getDouble(VertexView person, VertexAttribute attribute) {
        return isCurrentAge(attribute) && person instanceof VertexState state
                ? (double) state.getLong(FIELD)
                : person.getDouble(attribute);
    }
}
