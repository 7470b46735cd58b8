package io.tickgraph.models.epidemic;

import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Vertex;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * When each edge is active; see docs/edge-times.md. A parameter {@code edge} is that of {@link EdgeValue#readValue}.
 *
 * @param weekdayMask has a bit for each of {@link Calendar#WEEKDAYS}
 * @param isNew false in a fork whose parent has checked the same values
 */
record EdgeTimes(
        Range range,
        EdgeValue startHour,
        EdgeValue endHour,
        EdgeValue weekdayMask,
        int traceableTicks,
        Calendar calendar,
        boolean isNew) {
    static final int HOURS_PER_DAY = 24;

    /**
     * The interval in which an edge exists. Its methods return instants in ticks, where tick T lasts from T to T + 1.
     *
     * @param origin the value at which tick 0 begins
     * @param endOffset 1 if {@code end} names the last whole unit, and 0 if it is an instant
     */
    record Range(
            EdgeValue start,
            EdgeValue end,
            EdgeValue duration,
            double origin,
            int endOffset,
            int unitsPerDay,
            int ticksPerDay) {
        double computeStart(ToDoubleFunction<EdgeAttribute> edge) {
            double value = start.attribute() != null
                    ? start.readValue(edge)
                    : end.readValue(edge) + endOffset - duration.readValue(edge);
            return Double.isNaN(value) ? Double.NEGATIVE_INFINITY : convertToTicks(value);
        }

        double computeEnd(ToDoubleFunction<EdgeAttribute> edge) {
            double value = end.attribute() != null
                    ? end.readValue(edge) + endOffset
                    : start.readValue(edge) + duration.readValue(edge);
            return Double.isNaN(value) ? Double.POSITIVE_INFINITY : convertToTicks(value);
        }

        /** The division is last, so that the boundary of a tick is exact. */
        private double convertToTicks(double value) {
            return (value - origin) * ticksPerDay / unitsPerDay;
        }
    }

    List<EdgeAttribute> listAttributes() {
        return Stream.of(range.start, range.end, range.duration, startHour, endHour, weekdayMask)
                .map(EdgeValue::attribute)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /** Returns the part of {@code tick}, in 0..1, in which the edge is active. */
    double computeActiveFraction(ToDoubleFunction<EdgeAttribute> edge, int tick) {
        double mask = weekdayMask.readValue(edge);
        double start = Math.max(0, range.computeStart(edge) - tick);
        double end = Math.min(1, range.computeEnd(edge) - tick);
        if (start >= end || (!Double.isNaN(mask) && ((int) mask >> calendar.getWeekday(tick) & 1) == 0)) {
            return 0;
        }
        int ticksPerDay = calendar.ticksPerDay();
        double opening = readHour(startHour, edge, 0) * ticksPerDay / HOURS_PER_DAY - tick % ticksPerDay;
        double closing = readHour(endHour, edge, HOURS_PER_DAY) * ticksPerDay / HOURS_PER_DAY - tick % ticksPerDay;
        return opening <= closing
                ? computeLength(Math.max(start, opening), Math.min(end, closing))
                : computeLength(start, Math.min(end, closing)) + computeLength(Math.max(start, opening), end);
    }

    /** Returns whether {@code edge} has existed in one of the last {@link #traceableTicks} up to {@code tick}. */
    boolean isTraceable(Edge edge, int tick) {
        return Math.max(tick + 1.0 - traceableTicks, range.computeStart(edge::getDouble))
                < Math.min(tick + 1.0, range.computeEnd(edge::getDouble));
    }

    /** Throws if an outgoing edge of {@code person} has invalid times. */
    void checkEdges(Vertex person) {
        for (int edgeIndex = 0, degree = person.getOutDegree(); edgeIndex < degree; edgeIndex++) {
            Edge edge = person.getEdge(edgeIndex);
            ToDoubleFunction<EdgeAttribute> values = edge::getDouble;
            // The last unit directly before the first would be an empty range.
            double length = range.computeEnd(values) - range.computeStart(values);
            if (length < 0 || (length == 0 && range.endOffset == 1 && range.duration.attribute() == null)) {
                throw createError(edge, "it ends before it starts");
            }
            double opening = readHour(startHour, values, 0);
            double closing = readHour(endHour, values, HOURS_PER_DAY);
            if (Math.min(opening, closing) < 0 || Math.max(opening, closing) > HOURS_PER_DAY) {
                throw createError(edge, "expected hours in 0..24");
            }
            if (opening == closing) {
                throw createError(edge, "equal hours could mean never or always; write 0 and 24 for the whole day");
            }
        }
    }

    private static double readHour(EdgeValue hour, ToDoubleFunction<EdgeAttribute> edge, double defaultHour) {
        double value = hour.readValue(edge);
        return Double.isNaN(value) ? defaultHour : value;
    }

    private static double computeLength(double start, double end) {
        return Math.max(0, end - start);
    }

    private InvalidInputException createError(Edge edge, String cause) {
        return new InvalidInputException("model.edge_times: the edge from id=" + edge.getSourceId() + " to id="
                + edge.getTargetId() + " has "
                + listAttributes().stream()
                        .map(attribute -> attribute.name() + "="
                                + (attribute.labels().isEmpty()
                                        ? edge.getDouble(attribute)
                                        : "'" + attribute.labels().get((int) edge.getLong(attribute)) + "'"))
                        .collect(Collectors.joining(", "))
                + ": " + cause);
    }
}
