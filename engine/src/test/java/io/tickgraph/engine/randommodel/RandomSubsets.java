package io.tickgraph.engine.randommodel;

import static io.tickgraph.engine.randommodel.RandomModel.selectElement;
import static io.tickgraph.engine.randommodel.RandomModel.selectInt;

import io.tickgraph.api.Census;
import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Quota;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Sample;
import io.tickgraph.api.Selection;
import io.tickgraph.api.Threshold;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexState;
import io.tickgraph.api.VertexView;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** The samples, censuses and selections of a {@link RandomModel}. */
final class RandomSubsets {
    private final VertexAttribute age;
    private final int vertexCount;
    private final List<Sample> samples = new ArrayList<>();
    private final List<Census> censuses = new ArrayList<>();
    private final Counter emptyGroups;
    private final List<Selection> selections;

    RandomSubsets(ModelBuilder builder, RandomModel model, RandomGlobals globals, Field hashField) {
        age = builder.getGraph().findVertexAttribute("age").orElseThrow();
        vertexCount = (int) builder.getGraph().vertexCount();
        RandomStream order = builder.addPersistentStream("sample order");
        SplittableRandom options = model.createOptionRandom("samples");
        for (int count = options.nextInt(4); count > 0; count--) {
            samples.add(declareSample(builder, "sample" + count, order, options));
        }
        emptyGroups = builder.addCounter("empty groups");
        SplittableRandom censusOptions = model.createOptionRandom("censuses");
        for (int count = censusOptions.nextInt(3); count > 0; count--) {
            int groupCount = selectInt(censusOptions, 1, 5, 1 + vertexCount / 4, 2 * vertexCount);
            censuses.add(builder.addCensus("census" + count, groupCount, (vertex, groups) -> {
                groups.accept(Math.floorMod(vertex.getId(), groupCount));
                groups.accept(Math.floorMod(vertex.getLong(age), groupCount));
            }));
        }
        // A selection disables early updates, so most models have none.
        boolean hasSelections = model.createFixedRandom("selections").nextInt(3) == 0;
        selections = RandomGlobals.declareSubset(model, "selection", hasSelections ? 3 : 0, name -> {
            SplittableRandom random = model.createOptionRandom(name);
            Quota quota = createQuota(random);
            int stratumCount = selectInt(model.createOptionRandom(name + " strata"), 0, 0, 0, 1, 7);
            int classCount = Math.max(1, stratumCount) * quota.classCount();
            int classDivisor = selectInt(random, 1, 1, 20) * (classCount + 1);
            Trigger trigger = builder.addTrigger(name, createRule(random, globals));
            ToIntFunction<VertexState> classifier = vertex -> {
                int classIndex = Math.floorMod(vertex.getLong(hashField) + vertex.getLong(age), classDivisor);
                return classIndex < classCount ? classIndex : Selection.NO_CLASS;
            };
            List<Quota> strata = IntStream.range(0, stratumCount)
                    .mapToObj(stratum -> new Quota(
                            quota.count() >> stratum,
                            quota.periodTicks(),
                            quota.classCount(),
                            quota.weights(),
                            quota.countsByTick()))
                    .toList();
            return strata.isEmpty()
                    ? builder.addSelection(name, trigger, quota, classifier)
                    : builder.addStratifiedSelection(name, trigger, strata, classifier, builder.addRandomStream(name));
        });
    }

    private Sample declareSample(ModelBuilder builder, String name, RandomStream order, SplittableRandom random) {
        long count = selectElement(random, List.of(0L, 1L, vertexCount / 3 + 2L, Long.MAX_VALUE));
        int minAge = random.nextInt(-1, 7);
        Predicate<VertexView> predicate = vertex -> vertex.getLong(age) >= minAge || vertex.getOutDegree() == 1;
        return switch (random.nextInt(4)) {
            case 0 -> builder.addSample(name, count, predicate);
            case 1 -> builder.addSample(name, count, predicate, order);
            case 2 -> builder.addPersistentSample(name, count, predicate, 0);
            default -> builder.addSample(name, count, predicate, order, samples);
        };
    }

    private Quota createQuota(SplittableRandom random) {
        int count = selectInt(random, 0, 1, 1 + vertexCount / 10, 1 + vertexCount / 2, 3 * vertexCount);
        int periodTicks = selectInt(random, 1, 3);
        int classCount = selectInt(random, 1, 2, 5, Quota.MAX_CLASS_COUNT);
        Quota quota = random.nextBoolean()
                ? Quota.ofPriorities(count, periodTicks, classCount)
                : Quota.ofWeights(
                        count,
                        periodTicks,
                        random.doubles(classCount, 0.01, 10).boxed().toList());
        if (random.nextInt(3) > 0) {
            return quota;
        }
        var countsByTick = new TreeMap<Integer, Long>();
        random.ints(4, 0, 40).forEach(tick -> countsByTick.put(tick, random.nextInt(2) * random.nextLong(vertexCount)));
        return new Quota(count, periodTicks, classCount, quota.weights(), countsByTick);
    }

    private TriggerRule createRule(SplittableRandom random, RandomGlobals globals) {
        TriggerRule rule = TriggerRule.ALWAYS.withTicks(random.nextInt(12), selectInt(random, 12, 30, 1000));
        return switch (random.nextInt(3)) {
            case 0 -> rule.withSchedule(5, List.of(1, 2));
            case 1 -> rule.withThreshold(Threshold.of(globals.listCommonCounters(), vertexCount / 2, vertexCount / 2));
            default -> rule;
        };
    }

    boolean isSelected(Vertex vertex) {
        return selections.stream().anyMatch(selection -> vertex.isSelected(selection));
    }

    void readMemberships(Vertex vertex, InputHash inputs) {
        samples.forEach(sample -> inputs.addBoolean(vertex.isInSample(sample)).addLong(vertex.getSampleSize(sample)));
        censuses.forEach(census -> vertex.addToCounter(emptyGroups, vertex.findEmptyGroup(census)));
        selections.forEach(selection -> inputs.addBoolean(vertex.isSelected(selection)));
    }
}
