package io.tickgraph.models.epidemic;

import io.tickgraph.api.GroupThreshold;
import io.tickgraph.api.GroupTrigger;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexView;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A threshold with {@code by}, {@code window} or {@code per}.
 *
 * @param groupBy null if everyone is in group 0
 * @param firstTick the tick in which the people are counted
 */
record GroupLevel(GroupTrigger trigger, @Nullable VertexAttribute groupBy, int firstTick) {
    static boolean isUsedBy(InterventionEntry entry) {
        return Stream.of("by", "window", "per")
                .anyMatch(key -> entry.table().get("threshold").get(key).isPresent());
    }

    static @Nullable VertexAttribute parseAttribute(InterventionEntry entry) {
        Parameter by = entry.table().get("threshold").get("by");
        return by.isPresent() ? Attributes.parseGroupAttribute(by, entry.stage().attributes()) : null;
    }

    static GroupLevel declareLevel(Declarations declarations, InterventionEntry entry) {
        Parameter threshold = entry.table().get("threshold");
        double onLevel = threshold.get("on").asDoubleIn(0, Double.MAX_VALUE);
        Parameter duration = threshold.get("duration");
        var rule = new GroupThreshold(
                entry.parseTicks().firstTick(),
                threshold.get("window").asIntIn(1, GroupThreshold.MAX_WINDOW_TICKS, 1),
                threshold.get("per").asDoubleIn(1, 1e12, 0),
                onLevel,
                threshold
                        .get("off")
                        .asDoubleIn(
                                Double.MIN_NORMAL,
                                onLevel,
                                duration.isPresent() ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY),
                threshold.get("delay").asIntIn(0, Integer.MAX_VALUE, 0),
                duration.asIntIn(1, Integer.MAX_VALUE, 1),
                threshold.get("max_activations").asIntIn(1, Integer.MAX_VALUE, Integer.MAX_VALUE));
        int firstTick =
                entry.findChangeTick(table -> isUsedBy(new InterventionEntry(entry.stage(), table, entry.index()))
                        + Parameters.describeKeys(table.get("threshold"), "by", "counters", "window"));
        return new GroupLevel(
                declarations.declareGroupTrigger("interventions." + entry.index() + "_from_" + firstTick, rule),
                parseAttribute(entry),
                firstTick);
    }

    int getGroup(VertexView person) {
        return groupBy == null ? 0 : trigger.checkGroup(person.getLong(groupBy));
    }

    /** Unlike {@link #getGroup}, it does not check them. */
    long[] readGroups(VertexBlock block) {
        return groupBy == null ? block.createColumn() : block.readLongs(groupBy);
    }

    void addDelta(Vertex person, GroupTrigger.Measure measure, long delta) {
        person.addToGroup(trigger, getGroup(person), measure, delta);
    }
}
