package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkInput;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;

/**
 * The declaration of a vertex or edge attribute.
 *
 * @param categories the dictionary of a categorical attribute, otherwise empty; ascending by {@link String#compareTo},
 *     so that codes do not depend on input row order
 */
public record Attribute(String name, AttributeType type, List<String> categories) {
    public Attribute {
        categories = List.copyOf(categories);
        checkInput(!name.isEmpty(), "An attribute name must not be empty");
        checkInput(
                type == AttributeType.CATEGORICAL || categories.isEmpty(),
                "Attribute '%s' of type %s must not have categories",
                name,
                type);
        for (int code = 1; code < categories.size(); code++) {
            checkInput(
                    categories.get(code - 1).compareTo(categories.get(code)) < 0,
                    "The categories of attribute '%s' must be distinct and ascending",
                    name);
        }
    }

    public static Attribute ofInteger(String name) {
        return new Attribute(name, AttributeType.INTEGER, List.of());
    }

    public static Attribute ofFloat(String name) {
        return new Attribute(name, AttributeType.FLOAT, List.of());
    }

    /** Declares a categorical attribute; {@code categories} may be in any order. */
    public static Attribute ofCategories(String name, Collection<String> categories) {
        return new Attribute(name, AttributeType.CATEGORICAL, List.copyOf(new TreeSet<>(categories)));
    }

    /** Returns the code of {@code category}, or -1 if there is none. */
    public int findCategory(String category) {
        return Math.max(-1, Collections.binarySearch(categories, category));
    }
}
