package io.tickgraph.models.epidemic;

import io.tickgraph.api.Counter;
import io.tickgraph.api.GroupTrigger;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Vertex;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds to counters, and to the thresholds that measure them by group.
 *
 * @param levelsByCounter the thresholds that sum each counter; null if there are none at all
 */
record Counting(Counters counters, GroupLevel[] levels, GroupLevel @Nullable [][] levelsByCounter) {
    static Counting declareCounting(ModelBuilder builder, Declarations declarations, Stage stage) {
        var counters = Counters.declareCounters(builder, stage);
        var countersByLevel = new LinkedHashMap<GroupLevel, List<Counter>>();
        for (InterventionEntry entry : InterventionEntry.listEntries(stage)) {
            if (GroupLevel.isUsedBy(entry)) {
                countersByLevel.put(
                        GroupLevel.declareLevel(declarations, entry, builder.getGraph()),
                        counters.parseCounters(entry.table().get("threshold").get("counters")));
            }
        }
        GroupLevel[] levels = countersByLevel.keySet().toArray(GroupLevel[]::new);
        GroupLevel[][] levelsByCounter = counters.byName().values().stream()
                .map(counter -> Stream.of(levels)
                        .filter(level ->
                                countersByLevel.getOrDefault(level, List.of()).contains(counter))
                        .toArray(GroupLevel[]::new))
                .toArray(GroupLevel[][]::new);
        return new Counting(counters, levels, levels.length == 0 ? null : levelsByCounter);
    }

    /** Returns null if the scenario does not have the column {@code name}. */
    @Nullable
    Counter findCounter(String name) {
        Counter counter = counters.byName().get(name);
        return counter != null && counter.index() >= 2 * counters.occupancy().length ? counter : null;
    }

    void countInitialState(Vertex person, int state) {
        person.addToCounter(counters.occupancy()[state], 1);
        countInNewGroups(person, state);
    }

    /** Adds a person to the thresholds that begin to count in this tick. */
    void countInNewGroups(Vertex person, int state) {
        if (levelsByCounter == null) {
            return;
        }
        for (GroupLevel level : levels) {
            level.addDelta(person, GroupTrigger.Measure.POPULATION, level.firstTick() == person.getTick() ? 1 : 0);
        }
        for (GroupLevel level : levelsByCounter[counters.occupancy()[state].index()]) {
            level.addDelta(person, GroupTrigger.Measure.GAUGE, level.firstTick() == person.getTick() ? 1 : 0);
        }
    }

    void countTransition(Vertex person, int previousState, int state) {
        addToCounter(person, counters.occupancy()[previousState], -1);
        addToCounter(person, counters.occupancy()[state], 1);
        addToCounter(person, counters.entries()[state], 1);
    }

    void countEvent(Vertex person, @Nullable Counter counter) {
        if (counter != null) {
            addToCounter(person, counter, 1);
        }
    }

    private void addToCounter(Vertex person, Counter counter, long delta) {
        person.addToCounter(counter, delta);
        if (levelsByCounter != null) {
            for (GroupLevel level : levelsByCounter[counter.index()]) {
                level.addDelta(
                        person, counter.gauge() ? GroupTrigger.Measure.GAUGE : GroupTrigger.Measure.EVENTS, delta);
            }
        }
    }
}
