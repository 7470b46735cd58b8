package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexView;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** A {@code where} table: the conjunction of at most one condition per attribute. */
record PersonFilter(Condition[] conditions) implements Predicate<VertexView> {
    static final PersonFilter EVERYONE = new PersonFilter(new Condition[0]);

    /** Requires one of the ascending {@code values} or, if that is null, a value in {@code min..max}. */
    record Condition(VertexAttribute attribute, long @Nullable [] values, double min, double max) {
        static Condition parseCondition(Parameter condition, VertexAttribute attribute) {
            if (condition.getKind() != Parameter.Kind.TABLE) {
                long[] values = Parameters.getElements(condition).stream()
                        .mapToLong(element -> Attributes.parseValue(element, attribute))
                        .sorted()
                        .toArray();
                return new Condition(attribute, values, 0, 0);
            }
            Attributes.checkNumeric(condition, attribute);
            double min = condition.get("min").asDoubleIn(-Double.MAX_VALUE, Double.MAX_VALUE, Double.NEGATIVE_INFINITY);
            return new Condition(
                    attribute,
                    null,
                    min,
                    condition.get("max").asDoubleIn(min, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY));
        }

        boolean matchesPerson(VertexView person) {
            return values == null
                    ? isInRange(CurrentAge.getDouble(person, attribute))
                    : containsInteger(CurrentAge.getLong(person, attribute));
        }

        /** Clears the {@code flags} of the rows that do not match. */
        private void retainMatches(VertexBlock block, long[] flags) {
            int rowCount = block.getRowCount();
            if (values != null) {
                long[] integers = CurrentAge.readLongs(block, attribute);
                for (int row = 0; row < rowCount; row++) {
                    flags[row] &= containsInteger(integers[row]) ? 1 : 0;
                }
                return;
            }
            double[] numbers = CurrentAge.readDoubles(block, attribute);
            for (int row = 0; row < rowCount; row++) {
                flags[row] &= (numbers[row] >= min ? 1 : 0) & (numbers[row] <= max ? 1 : 0);
            }
        }

        private boolean isInRange(double value) {
            return value >= min && value <= max;
        }

        private boolean containsInteger(long value) {
            return values == null ? isInRange((double) value) : Arrays.binarySearch(values, value) >= 0;
        }

        /** Returns the values at which the result of the condition can differ from that for the next lower value. */
        DoubleStream listBreaks() {
            return values == null
                    ? DoubleStream.of(min, Math.nextUp(max))
                    : Arrays.stream(values)
                            .asDoubleStream()
                            .flatMap(value -> DoubleStream.of(value, Math.nextUp(value)));
        }

        private boolean excludesCondition(Condition other) {
            if (!attribute.name().equals(other.attribute.name())) {
                return false;
            }
            if (values != null) {
                return Arrays.stream(values).noneMatch(other::containsInteger);
            }
            return other.values != null ? other.excludesCondition(this) : max < other.min || other.max < min;
        }
    }

    /** An absent table matches everyone. */
    static PersonFilter parseFilter(Parameter where, List<VertexAttribute> attributes) {
        return new PersonFilter(where.getKeys().stream()
                .map(name -> Condition.parseCondition(
                        where.get(name), Attributes.findAttribute(where.get(name), name, attributes)))
                .toArray(Condition[]::new));
    }

    /** Returns false if no person can match both filters, whatever the graph. */
    boolean mayOverlap(PersonFilter other) {
        for (Condition condition : conditions) {
            for (Condition otherCondition : other.conditions) {
                if (condition.excludesCondition(otherCondition)) {
                    return false;
                }
            }
        }
        return true;
    }

    @Override
    public boolean test(VertexView person) {
        for (Condition condition : conditions) {
            if (!condition.matchesPerson(person)) {
                return false;
            }
        }
        return true;
    }

    /** Returns {@link #test} of each row as 1 or 0. */
    long[] flagMatches(VertexBlock block) {
        long[] flags = Columns.createConstant(block, 1);
        for (Condition condition : conditions) {
            condition.retainMatches(block, flags);
        }
        return flags;
    }
}
