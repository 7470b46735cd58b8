package io.tickgraph.models.epidemic;

import io.tickgraph.api.ActiveGroups;
import io.tickgraph.api.Column;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.Sample;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.bulk.BulkBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The table {@code activations}, with a row whenever an intervention with a threshold starts or stops in a group. Only a
 * vertex can write a row, so the one person in {@code reporter} stays active.
 *
 * @param isAddedByFork whether the first tick has a start row for each intervention that is already active
 */
record Activations(
        RowTable table,
        Sample reporter,
        List<VertexAttribute> attributes,
        BySendingTick<Map<Integer, Activity>> activitiesByIndex,
        boolean isAddedByFork) {
    /** Returns null if the scenario does not have the table. */
    static @Nullable Activations declareTable(Configuration configuration) {
        ModelBuilder builder = configuration.builder();
        Stage stage = configuration.stage();
        if (!hasTable(stage)) {
            return null;
        }
        List<VertexAttribute> attributes = listAttributes(stage);
        var columns = new ArrayList<>(List.of(Column.ofInteger("intervention")));
        attributes.forEach(attribute -> columns.add(
                attribute.type() == ValueType.CATEGORY
                        ? Column.ofCategory(attribute.name(), attribute.labels())
                        : Column.ofInteger(attribute.name())));
        columns.add(Column.ofInteger("active"));
        return new Activations(
                builder.addRowTable("activations", "", columns),
                builder.addSample("activations", 1, _ -> true),
                attributes,
                BySendingTick.declareRules(configuration, Activations::declareActivities),
                stage.hasFourthVersion()
                        && stage.listLineage().stream()
                                .filter(ancestor -> ancestor.firstTick() < stage.firstTick())
                                .noneMatch(Activations::hasTable));
    }

    private static boolean hasTable(Stage stage) {
        return stage.model()
                .get("outputs")
                .get("activations")
                .asBooleanOr(!listAttributes(stage).isEmpty());
    }

    private static List<VertexAttribute> listAttributes(Stage stage) {
        return stage.listLineage().stream()
                .flatMap(ancestor -> InterventionEntry.listEntries(ancestor).stream())
                .flatMap(entry -> Stream.ofNullable(GroupLevel.parseAttribute(entry)))
                .distinct()
                .toList();
    }

    private static Map<Integer, Activity> declareActivities(Configuration configuration) {
        return InterventionEntry.listEntries(configuration.stage()).stream()
                .filter(entry -> hasThreshold(entry.table()) || continuesWithoutThreshold(entry))
                .collect(Collectors.toMap(
                        InterventionEntry::index,
                        entry -> hasThreshold(entry.table())
                                ? Activity.declareActivity(configuration, entry, TriggerRule.Wake.NEVER)
                                : new Activity(entry.parseTicks())));
    }

    private static boolean hasThreshold(Parameter table) {
        return table.get("threshold").isPresent();
    }

    /** Returns whether a fork removed the threshold of {@code entry}, which has none. */
    private static boolean continuesWithoutThreshold(InterventionEntry entry) {
        int removalTick = entry.findChangeTick(table -> Boolean.toString(hasThreshold(table)));
        return removalTick > entry.findChangeTick(_ -> "") && entry.stage().hasFourthVersionIn(removalTick);
    }

    /** Must be called at most once per person and tick, and for everyone in the first tick of a stage. */
    void writeRows(VertexBlock block) {
        Columns.visitVertices(block.selectRows(BulkBlock.of(block).flagSampled(reporter)), this::writeChanges);
    }

    private void writeChanges(Vertex person) {
        person.stayActive();
        Set<long[]> previous = isAddedByFork && person.getTick() == activitiesByIndex.firstTick()
                ? Set.of()
                : listActiveRows(person, person.getTick() - 1);
        Set<long[]> current = listActiveRows(person, person.getTick());
        Stream.concat(previous.stream(), current.stream())
                .filter(row -> previous.contains(row) != current.contains(row))
                .forEach(row -> person.emitRow(
                        table,
                        LongStream.concat(Arrays.stream(row), LongStream.of(current.contains(row) ? 1 : 0))
                                .toArray()));
    }

    /** Returns the index and the group of each intervention that is active in this {@code tick} or the previous one. */
    private Set<long[]> listActiveRows(Vertex person, int tick) {
        boolean isCurrent = tick == person.getTick();
        var rows = new TreeSet<long[]>(Arrays::compare);
        activitiesByIndex.getRules(tick).forEach((index, activity) -> {
            Trigger trigger = activity.trigger();
            GroupLevel level = activity.level();
            if (level == null) {
                if (trigger == null
                        ? activity.ticks().containsTick(tick)
                        : (isCurrent ? person.isActive(trigger) : person.wasActive(trigger))) {
                    rows.add(createRow(index, null, 0));
                }
            } else if (activity.ticks().containsTick(tick)) {
                ActiveGroups groups = person.getActiveGroups(level.trigger());
                Arrays.stream(groups.listGroups())
                        .filter(isCurrent ? groups::isActive : groups::wasActive)
                        .forEach(group -> rows.add(createRow(index, level.groupBy(), group)));
            }
        });
        return rows;
    }

    private long[] createRow(int index, @Nullable VertexAttribute groupBy, int group) {
        return LongStream.concat(
                        LongStream.of(index),
                        attributes.stream()
                                .mapToLong(attribute ->
                                        groupBy != null && attribute.index() == groupBy.index() ? group : Column.NULL))
                .toArray();
    }
}
