package io.tickgraph.models.epidemic;

import io.tickgraph.api.GroupTrigger;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexView;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes as much of a sender's attributes as the filters and groups of closures distinguish, so that a recipient can
 * evaluate any number of closures for both ends of an edge.
 *
 * @param digits by attribute index plus one, since that of the current age is -1; null for an attribute that is not encoded
 */
record SenderProfile(@Nullable Digit[] digits, int bitCount) {
    static final int MAX_BIT_COUNT = 50;

    /** Holds the index of the last of {@code lowerBounds} that the attribute reaches or, if that is null, its value. */
    record Digit(VertexAttribute attribute, double @Nullable [] lowerBounds, int shift, long mask) {
        private void addValues(VertexBlock block, long[] profiles) {
            int rowCount = block.getRowCount();
            if (lowerBounds == null) {
                long[] values = block.readLongs(attribute);
                for (int row = 0; row < rowCount; row++) {
                    profiles[row] |= (values[row] & mask) << shift;
                }
                return;
            }
            double[] values = CurrentAge.readDoubles(block, attribute);
            for (int row = 0; row < rowCount; row++) {
                int index = Arrays.binarySearch(lowerBounds, values[row] + 0.0);
                profiles[row] |= (long) (index >= 0 ? index : -index - 2) << shift;
            }
        }

        private double decodeValue(long profile) {
            int digit = (int) ((profile >>> shift) & mask);
            return lowerBounds == null ? digit : lowerBounds[digit];
        }
    }

    /** A person who is in the same groups and matches the same filters as the sender. */
    record Sender(SenderProfile format, long id, long profile) implements VertexView {
        @Override
        public long getId() {
            return id;
        }

        @Override
        public int getOutDegree() {
            throw new UnsupportedOperationException("A signal does not carry its sender's degree");
        }

        @Override
        public long getLong(VertexAttribute attribute) {
            double value = getDouble(attribute);
            // A bound that is no integer starts a range without any listed value.
            return value == Math.rint(value) ? (long) value : Long.MIN_VALUE;
        }

        @Override
        public double getDouble(VertexAttribute attribute) {
            return Objects.requireNonNull(format.digits[attribute.index() + 1]).decodeValue(profile);
        }
    }

    static SenderProfile createProfile(Configuration configuration, List<InterventionEntry> closures) {
        List<VertexAttribute> attributes = configuration.stage().attributes();
        List<PersonFilter.Condition> conditions = closures.stream()
                .flatMap(entry ->
                        Stream.of(PersonFilter.parseFilter(entry.table().get("where"), attributes)
                                .conditions()))
                .toList();
        List<VertexAttribute> groupAttributes = closures.stream()
                .flatMap(entry -> Stream.ofNullable(GroupLevel.parseAttribute(entry)))
                .toList();
        var digits = new Digit[attributes.size() + 1];
        int bitCount = 0;
        for (VertexAttribute attribute : attributes) {
            DoubleStream breaks = conditions.stream()
                    .filter(condition -> condition.attribute().index() == attribute.index())
                    .flatMapToDouble(PersonFilter.Condition::listBreaks);
            double[] lowerBounds = DoubleStream.concat(DoubleStream.of(Double.NEGATIVE_INFINITY), breaks)
                    .sorted()
                    .distinct()
                    .toArray();
            boolean isGroup = groupAttributes.contains(attribute);
            int groupCount = attribute.labels().isEmpty()
                    ? GroupTrigger.GROUP_COUNT
                    : attribute.labels().size();
            if (isGroup || lowerBounds.length > 1) {
                int width =
                        Integer.SIZE - Integer.numberOfLeadingZeros((isGroup ? groupCount : lowerBounds.length) - 1);
                digits[attribute.index() + 1] =
                        new Digit(attribute, isGroup ? null : lowerBounds, bitCount, (1L << width) - 1);
                bitCount += width;
            }
        }
        if (bitCount > MAX_BIT_COUNT) {
            throw closures.getLast()
                    .table()
                    .createError("the closures distinguish 2^" + bitCount
                            + " combinations of attribute values, expected at most 2^" + MAX_BIT_COUNT);
        }
        return new SenderProfile(digits, bitCount);
    }

    long[] encodeProfiles(VertexBlock block) {
        long[] profiles = block.createColumn();
        for (Digit digit : digits) {
            if (digit != null) {
                digit.addValues(block, profiles);
            }
        }
        return profiles;
    }
}
