package io.tickgraph.models.epidemic;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Sample;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Parses {@code seeds}. An instance parses the entries of one tick, so that they select different people. */
final class SeedParser {
    private final Configuration configuration;
    private final ModelBuilder builder;
    private final RandomStream stream;
    private final List<Seeding.Seed> seeds = new ArrayList<>();
    private final List<Consumer<Vertex>> checks = new ArrayList<>();
    private final Set<Long> listedIds = new HashSet<>();
    private final Map<String, CountGroup> countGroups = new LinkedHashMap<>();

    /** The people whom the {@code count} seeds with one filter have selected so far. */
    private record CountGroup(PersonFilter filter, Sample selected) {}

    private SeedParser(Configuration configuration, String streamName, List<SeedEntry> entries) {
        this.configuration = configuration;
        builder = configuration.builder();
        stream = builder.addRandomStream(streamName);
        Map<String, List<SeedEntry>> bySelector =
                entries.stream().collect(Collectors.groupingBy(SeedEntry::parseSelector));
        bySelector.getOrDefault("ids", List.of()).forEach(this::parseIds);
        orderCounts(bySelector.getOrDefault("count", List.of())).forEach(this::parseCount);
        seeds.addAll(FractionSeeds.parseSeeds(configuration, bySelector.getOrDefault("fraction", List.of()))
                .declareSeeds(configuration, stream, checks));
    }

    static Seeding declareSeeding(Configuration configuration) {
        var entriesByTick = new TreeMap<Integer, List<SeedEntry>>();
        var periodicSeeds = new ArrayList<Seeding.Seed>();
        var wakeTickBounds = new ArrayList<ToIntFunction<Vertex>>();
        List<SeedEntry> allEntries = SeedEntry.listEntries(configuration.stage());
        Map<Integer, String> streamNames = SeedStreams.mapNames(configuration.stage(), allEntries);
        for (SeedEntry entry : allEntries) {
            checkTick(configuration, entry);
            String streamName = streamNames.getOrDefault(entry.index(), "");
            if (entry.table().get("among").isPresent()) {
                periodicSeeds.add(AmongSeeds.declareSeed(configuration, entry, allEntries, streamName));
            } else if (entry.isPeriodic()) {
                periodicSeeds.add(declarePeriodic(configuration, entry, allEntries, streamName, wakeTickBounds));
            } else {
                entriesByTick
                        .computeIfAbsent(entry.tick(), _ -> new ArrayList<>())
                        .add(entry);
            }
        }
        var seeds = new ArrayList<Seeding.Seed>();
        var checks = new ArrayList<Consumer<Vertex>>();
        entriesByTick.forEach((tick, entries) -> {
            if (tick > 0) {
                configuration.builder().addTrigger("seeds." + tick, createWakeRule(configuration, entries.getFirst()));
            }
            var parser = new SeedParser(configuration, "seeds." + tick, entries);
            seeds.addAll(parser.seeds);
            if (tick >= configuration.stage().firstTick()) {
                checks.addAll(parser.checks);
            }
        });
        seeds.addAll(periodicSeeds);
        SeedTable table = configuration.stage().seedTable();
        if (table != null) {
            seeds.addAll(TableSeeds.declareSeeds(configuration, table));
        }
        return new Seeding(
                new TickCache<>(tick -> seeds.stream()
                        .filter(seed -> SeedEntry.occursIn(seed.ticks(), tick))
                        .toArray(Seeding.Seed[]::new)),
                List.copyOf(checks),
                List.copyOf(wakeTickBounds));
    }

    private static void checkTick(Configuration configuration, SeedEntry entry) {
        int firstTick = configuration.stage().firstTick();
        int lastTick = entry.isPeriodic()
                ? configuration.stage().calendar().parseLastTick(entry.table().get("end"), 0)
                : entry.tick();
        // A fork ends a periodic seed by setting 'end'.
        boolean isEnded = entry.isPeriodic()
                && configuration
                                .stage()
                                .findChangeTick(model -> entry.index()
                                        < SeedEntry.listTables(model).size())
                        < firstTick;
        boolean isPast = entry.isNew() && lastTick < firstTick && !isEnded;
        boolean hasForkDefault = entry.tick() > 0 && !entry.table().get("tick").isPresent();
        if ((isPast || hasForkDefault)
                && configuration.builder().requireCorrectedRule("a seed that a fork adds or changes")
                && isPast) {
            throw entry.table()
                    .createError("a fork cannot add or change a seed of tick " + lastTick
                            + ", because it shares the ticks up to " + (firstTick - 1)
                            + " with its parent. Set a later 'tick', or append a seed without one for tick "
                            + firstTick);
        }
    }

    private static Seeding.Seed declarePeriodic(
            Configuration configuration,
            SeedEntry entry,
            List<SeedEntry> allEntries,
            String streamName,
            List<ToIntFunction<Vertex>> wakeTickBounds) {
        Parameter table = entry.table();
        if (entry.parseSelector().equals("count")) {
            throw table.get("every").createError("'every' requires 'fraction' or 'ids', or 'count' with 'among'");
        }
        String name = "periodic_seeds." + entry.index();
        Trigger trigger = configuration.builder().addTrigger(name, createWakeRule(configuration, entry));
        Predicate<Vertex> selected = entry.parseSelector().equals("fraction")
                ? RepeatedFraction.declareFraction(configuration, entry, allEntries, streamName)
                : new SeedParser(configuration, "periodic_ids." + entry.index(), List.of(entry))
                        .seeds
                        .getFirst()
                        .selected();
        if (trigger.rule().periodTicks() == 1) {
            ToIntFunction<Vertex> bound = selected instanceof RepeatedFraction fraction
                    ? fraction::findNextWakeTick
                    : person -> selected.test(person) ? 0 : Integer.MAX_VALUE;
            wakeTickBounds.add(person -> person.isActive(trigger) ? bound.applyAsInt(person) : Integer.MAX_VALUE);
        }
        return entry.createSeed(configuration, person -> person.isActive(trigger) && selected.test(person));
    }

    private static TriggerRule createWakeRule(Configuration configuration, SeedEntry entry) {
        return entry.parseTicks(configuration.stage().calendar()).withWake(TriggerRule.Wake.WHILE_ACTIVE);
    }

    private void parseIds(SeedEntry entry) {
        Parameter parameter = entry.table().get("ids");
        var ownIds = new TreeSet<Long>();
        for (Parameter element : parameter.asList()) {
            long id = builder.requireVertexId(element);
            if (ownIds.add(id) && !listedIds.add(id)) {
                throw parameter.createError(
                        "id " + Parameters.describeNode(element) + " is in another seed of the same tick");
            }
        }
        long[] ids = ownIds.stream().mapToLong(Long::longValue).toArray();
        PersonFilter filter = entry.parseFilter(configuration);
        seeds.add(entry.createSeed(
                configuration, person -> Arrays.binarySearch(ids, person.getId()) >= 0 && filter.test(person)));
    }

    /** If different filters overlap, the entries with one filter must be consecutive, since they share their candidates. */
    private List<SeedEntry> orderCounts(List<SeedEntry> entries) {
        Collection<List<SeedEntry>> groups = entries.stream()
                .collect(Collectors.groupingBy(SeedParser::describeFilter, LinkedHashMap::new, Collectors.toList()))
                .values();
        List<PersonFilter> filters = groups.stream()
                .map(group -> group.getFirst().parseFilter(configuration))
                .toList();
        boolean hasOverlap = IntStream.range(0, filters.size())
                .anyMatch(index -> filters.subList(0, index).stream().anyMatch(filters.get(index)::mayOverlap));
        if (!hasOverlap) {
            return entries;
        }
        builder.requireCorrectedRule("'count' seeds with overlapping filters");
        return groups.stream().flatMap(List::stream).toList();
    }

    private static String describeFilter(SeedEntry entry) {
        return Parameters.describeNode(entry.table().get("where"));
    }

    /** Entries with equal filters take consecutive ranges of one random order of the people not yet selected. */
    private void parseCount(SeedEntry entry) {
        Parameter count = entry.table().get("count");
        if (entry.tick() > 0 && configuration.stage().model().get("demography").isPresent()) {
            throw count.createError(
                    "with demography, a 'count' after tick 0 requires 'among', the states from which to choose");
        }
        String filterKey = describeFilter(entry);
        PersonFilter filter = entry.parseFilter(configuration);
        CountGroup earlier = countGroups.remove(filterKey);
        long offset = earlier == null ? 0 : earlier.selected.count();
        long[] excludedIds =
                listedIds.stream().mapToLong(Long::longValue).sorted().toArray();
        Predicate<VertexView> eligible = filter.and(person -> Arrays.binarySearch(excludedIds, person.getId()) < 0);
        List<Sample> excluded = countGroups.values().stream()
                .filter(group -> group.filter.mayOverlap(filter))
                .map(CountGroup::selected)
                .toList();
        RandomStream order = configuration.declarations().declareStream(stream.name() + ".order" + filterKey);
        String name = stream.name() + "." + seeds.size();
        long end = offset + count.asLongIn(0, builder.getGraph().vertexCount() - listedIds.size() - offset);
        Sample selected = builder.addSample(name, end, eligible, order, excluded);
        Sample taken = offset == 0 ? null : builder.addSample(name + ".taken", offset, eligible, order, excluded);
        seeds.add(entry.createSeed(
                configuration, person -> person.isInSample(selected) && (taken == null || !person.isInSample(taken))));
        if (filter.conditions().length > 0 || !excluded.isEmpty()) {
            checks.add(createSizeCheck(count, selected));
        }
        countGroups.put(filterKey, new CountGroup(filter, selected));
    }

    private static Consumer<Vertex> createSizeCheck(Parameter count, Sample sample) {
        String message = count.createError("expected at least " + sample.count() + " people who match 'where'"
                        + (sample.excluded().isEmpty() ? "" : " and whom no earlier seed of the tick selects"))
                .getMessage();
        return person -> {
            long size = person.getSampleSize(sample);
            if (size < sample.count()) {
                throw new InvalidInputException(message + ", found " + size);
            }
        };
    }
}
