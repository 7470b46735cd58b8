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
 * @param sumsByCounter the derived columns of each counter; null if there are none at all
 * @param levelsByCounter the thresholds that sum each counter; null if there are none at all
 */
record Counting(
        Counters counters,
        Counter @Nullable [][] sumsByCounter,
        GroupLevel[] levels,
        GroupLevel @Nullable [][] levelsByCounter) {
    static Counting declareCounting(ModelBuilder builder, Declarations declarations, Stage stage) {
        var counters = Counters.declareCounters(builder, stage);
        var countersByLevel = new LinkedHashMap<GroupLevel, List<Counter>>();
        for (InterventionEntry entry : InterventionEntry.listEntries(stage)) {
            if (GroupLevel.isUsedBy(entry)) {
                countersByLevel.put(
                        GroupLevel.declareLevel(declarations, entry),
                        counters.parseTerms(entry.table().get("threshold").get("counters"), true));
            }
        }
        GroupLevel[] levels = countersByLevel.keySet().toArray(GroupLevel[]::new);
        GroupLevel[][] levelsByCounter = counters.byName().values().stream()
                .map(counter -> Stream.of(levels)
                        .flatMap(level -> countersByLevel.getOrDefault(level, List.of()).stream()
                                .filter(counter::equals)
                                .map(_ -> level))
                        .toArray(GroupLevel[]::new))
                .toArray(GroupLevel[][]::new);
        Counter[][] sums =
                counters.byName().values().stream().map(counters::listSums).toArray(Counter[][]::new);
        return new Counting(
                counters,
                counters.derived().isEmpty() ? null : sums,
                levels,
                levels.length == 0 ? null : levelsByCounter);
    }

    /** Returns null if the scenario does not have the column {@code name}. */
    @Nullable
    Counter findCounter(String name) {
        Counter counter = counters.byName().get(name);
        return counter != null
                        && counter.index() >= 2 * counters.occupancy().length
                        && counter.index()
                                < counters.byName().size() - counters.derived().size()
                ? counter
                : null;
    }

    void countInitialState(Vertex person, int state) {
        addToOccupancy(person, state, 1);
        addToPopulation(person, 1);
    }

    void addToOccupancy(Vertex person, int state, int delta) {
        addToCounter(person, counters.occupancy()[state], delta);
    }

    void addToPopulation(Vertex person, int delta) {
        for (GroupLevel level : levels) {
            level.addDelta(person, GroupTrigger.Measure.POPULATION, delta);
        }
    }

    /** Adds a person to the thresholds that a fork has added. */
    void countInNewGroups(Vertex person, int state, boolean isAlive) {
        if (levelsByCounter == null) {
            return;
        }
        for (GroupLevel level : levels) {
            level.addDelta(
                    person, GroupTrigger.Measure.POPULATION, isAlive && level.firstTick() == person.getTick() ? 1 : 0);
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
        if (sumsByCounter != null) {
            for (Counter sum : sumsByCounter[counter.index()]) {
                person.addToCounter(sum, delta);
            }
        }
        if (levelsByCounter != null) {
            for (GroupLevel level : levelsByCounter[counter.index()]) {
                level.addDelta(
                        person, counter.gauge() ? GroupTrigger.Measure.GAUGE : GroupTrigger.Measure.EVENTS, delta);
            }
        }
    }
}
