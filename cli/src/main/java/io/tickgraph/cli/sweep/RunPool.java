package io.tickgraph.cli.sweep;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.scenario.Sweep;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The groups of a sweep that are summarized together: all samples at one point of the top-level grid, or else a single group.
 *
 * @param firstGroup stands for all, since they have equal variants, counters and calendars
 */
record RunPool(Map<String, String> gridValues, Sweep.Group firstGroup, List<Integer> groupIndexes) {
    static List<RunPool> listPools(Sweep sweep) {
        var poolsByValues = new LinkedHashMap<Map<String, String>, RunPool>();
        for (int index = 0; index < sweep.groups().size(); index++) {
            Sweep.Group group = sweep.groups().get(index);
            var values = new LinkedHashMap<>(group.gridValues());
            values.keySet().removeAll(sweep.outputs().pooledKeys());
            poolsByValues
                    .computeIfAbsent(values, _ -> new RunPool(values, group, new ArrayList<>()))
                    .groupIndexes
                    .add(index);
        }
        return List.copyOf(poolsByValues.values());
    }

    List<Sweep.Variant> getVariants() {
        return firstGroup.variants();
    }

    /** Returns the runs of one variant, by sample and replicate. {@code runs} is indexed by group, variant and replicate. */
    List<SweepRun> listRuns(List<List<List<SweepRun>>> runs, int variantIndex) {
        return groupIndexes.stream()
                .flatMap(index -> runs.get(index).get(variantIndex).stream())
                .toList();
    }

    /** Refuses samples whose values in one tick are not comparable. */
    void checkComparable(Sweep sweep, SweepModels models) {
        for (int groupIndex : groupIndexes) {
            Sweep.Group group = sweep.groups().get(groupIndex);
            for (int index = 0; index < getVariants().size(); index++) {
                Sweep.Variant first = getVariants().get(index);
                Sweep.Variant variant = group.variants().get(index);
                if (!models.getCounters(firstGroup, first).equals(models.getCounters(group, variant))
                        || !Objects.equals(models.getCalendar(firstGroup, first), models.getCalendar(group, variant))
                        || !describeTables(models, firstGroup, first).equals(describeTables(models, group, variant))) {
                    throw new InvalidInputException("The samples differ in their counters, counter tables or dates, so"
                            + " they cannot be pooled. Set pool_samples = false.");
                }
            }
        }
    }

    private static List<?> describeTables(SweepModels models, Sweep.Group group, Sweep.Variant variant) {
        return models.getCounterTables(group, variant).stream()
                .map(table -> List.of(table.name(), table.groupBy(), table.counters(), table.period()))
                .toList();
    }
}
