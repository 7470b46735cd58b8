package io.tickgraph.models.epidemic;

import io.tickgraph.api.Counter;
import io.tickgraph.api.GroupTrigger;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds to counters, and to the thresholds that measure them by group.
 *
 * @param sumsByCounter the derived columns of each counter; null if there are none at all
 * @param levelsByCounter the thresholds that sum each counter; null if there are none at all
 * @param occupancy what changes with the number of people in a state
 * @param entries what changes with an entry into a state
 */
record Counting(
        Counters counters,
        Counter @Nullable [][] sumsByCounter,
        GroupLevel[] levels,
        GroupLevel @Nullable [][] levelsByCounter,
        StateCounters occupancy,
        StateCounters entries) {
    /**
     * One counter per state, and its sums.
     *
     * @param tables by state: first the counters, then one array per derived column that has a term among them
     * @param levelFlags by state, whether a threshold sums its counter; null if none does
     */
    record StateCounters(Counter[] counters, List<@Nullable Counter[]> tables, long @Nullable [] levelFlags) {
        private static StateCounters indexCounters(
                Counter[] counters, List<Counters.Derived> sums, GroupLevel[][] levelsByCounter) {
            var tables = new ArrayList<@Nullable Counter[]>();
            tables.add(counters);
            for (Counters.Derived sum : sums) {
                if (Stream.of(counters).anyMatch(sum.terms()::contains)) {
                    var table = new @Nullable Counter[counters.length];
                    for (int state = 0; state < table.length; state++) {
                        table[state] = sum.terms().contains(counters[state]) ? sum.counter() : null;
                    }
                    tables.add(table);
                }
            }
            long[] levelFlags = Columns.tabulateFlags(
                    counters.length, state -> levelsByCounter[counters[state].index()].length > 0);
            return new StateCounters(counters, tables, Arrays.stream(levelFlags).sum() == 0 ? null : levelFlags);
        }
    }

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
                levels.length == 0 ? null : levelsByCounter,
                StateCounters.indexCounters(counters.occupancy(), counters.derived(), levelsByCounter),
                StateCounters.indexCounters(counters.entries(), counters.derived(), levelsByCounter));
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

    void countInitialStates(VertexBlock block, long[] states) {
        addByState(block, occupancy, states, 1);
        if (levels.length > 0) {
            Columns.visitVertices(block, person -> addToPopulation(person, 1));
        }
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

    void countTransitions(VertexBlock block, long[] previousStates, long[] states) {
        addByState(block, occupancy, previousStates, -1);
        addByState(block, occupancy, states, 1);
        addByState(block, entries, states, 1);
    }

    /** Adds 1 for each row. */
    void countEvents(VertexBlock block, @Nullable Counter counter) {
        if (counter == null || block.getRowCount() == 0) {
            return;
        }
        long[] ones = Columns.createConstant(block, 1);
        block.addToCounter(counter, ones);
        if (sumsByCounter != null) {
            for (Counter sum : sumsByCounter[counter.index()]) {
                block.addToCounter(sum, ones);
            }
        }
        if (levelsByCounter != null && levelsByCounter[counter.index()].length > 0) {
            Columns.visitVertices(block, person -> addToLevels(person, counter, 1));
        }
    }

    private void addByState(VertexBlock block, StateCounters targets, long[] states, long delta) {
        for (@Nullable Counter[] table : targets.tables) {
            block.addToCounters(table, states, delta);
        }
        if (targets.levelFlags != null) {
            VertexBlock measured = Columns.selectFlagged(block, targets.levelFlags, states);
            long[] rowStates = measured.gatherColumn(states);
            for (int row = 0; row < measured.getRowCount(); row++) {
                addToLevels(measured.getVertex(row), targets.counters[(int) rowStates[row]], delta);
            }
        }
    }

    private void addToCounter(Vertex person, Counter counter, long delta) {
        person.addToCounter(counter, delta);
        if (sumsByCounter != null) {
            for (Counter sum : sumsByCounter[counter.index()]) {
                person.addToCounter(sum, delta);
            }
        }
        addToLevels(person, counter, delta);
    }

    private void addToLevels(Vertex person, Counter counter, long delta) {
        if (levelsByCounter != null) {
            for (GroupLevel level : levelsByCounter[counter.index()]) {
                level.addDelta(
                        person, counter.gauge() ? GroupTrigger.Measure.GAUGE : GroupTrigger.Measure.EVENTS, delta);
            }
        }
    }
}
