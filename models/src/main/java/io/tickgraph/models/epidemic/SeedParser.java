package io.tickgraph.models.epidemic;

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
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Parses {@code seeds}. An instance parses the entries of one tick, so that they select different people. */
final class SeedParser {
    /** The ways to select people, in order of precedence. */
    private static final List<String> SELECTORS = List.of("ids", "count", "fraction");

    private final ModelBuilder builder;
    private final RandomStream stream;
    private final Set<Long> listedIds = new HashSet<>();
    /** By {@code where} table, the number of people that earlier entries took from the shared random order. */
    private final Map<String, Long> countOffsets = new HashMap<>();

    private final Map<String, RandomStream> orders = new HashMap<>();
    private final List<Seeding.SizeRequirement> sizeRequirements = new ArrayList<>();
    private double fractionOffset;

    private SeedParser(ModelBuilder builder, String streamName) {
        this.builder = builder;
        stream = builder.addRandomStream(streamName);
    }

    static Seeding declareSeeding(ModelBuilder builder, List<String> states) {
        List<Parameter> entries = builder.getParameters().get("seeds").asList();
        var entriesByTick = new TreeMap<Integer, List<Parameter>>();
        var periodicSeeds = new ArrayList<Seeding.Seed>();
        for (int index = 0; index < entries.size(); index++) {
            Parameter entry = entries.get(index);
            int tick = entry.get("tick").asIntIn(0, Integer.MAX_VALUE, 0);
            if (entry.get("every").isPresent()) {
                periodicSeeds.add(
                        createSeed(entry, states, parsePeriodic(builder, entry, tick, "periodic_seeds." + index)));
            } else {
                entriesByTick.computeIfAbsent(tick, key -> new ArrayList<>()).add(entry);
            }
        }
        var seedsByTick = new ArrayList<Seeding.Seed[]>();
        var sizeRequirements = new ArrayList<Seeding.SizeRequirement>();
        entriesByTick.forEach((tick, tickEntries) -> {
            if (tick > 0) {
                builder.addTrigger("seeds." + tick, createWakeRule(tick, tick));
            }
            var parser = new SeedParser(builder, "seeds." + tick);
            seedsByTick.add(parser.parseEntries(tickEntries, states));
            sizeRequirements.addAll(parser.sizeRequirements);
        });
        return new Seeding(
                entriesByTick.keySet().stream().mapToInt(Integer::intValue).toArray(),
                seedsByTick.toArray(Seeding.Seed[][]::new),
                periodicSeeds.toArray(Seeding.Seed[]::new),
                sizeRequirements.toArray(Seeding.SizeRequirement[]::new));
    }

    private static Predicate<Vertex> parsePeriodic(ModelBuilder builder, Parameter entry, int firstTick, String name) {
        if (parseSelector(entry).equals("count")) {
            throw entry.get("every")
                    .createError("'every' requires 'fraction' or 'ids'; for exact counts, add an entry per tick");
        }
        int periodTicks = entry.get("every").asIntIn(1, Integer.MAX_VALUE);
        Trigger trigger = builder.addTrigger(
                name,
                createWakeRule(firstTick, Parameters.parseLastTick(entry, firstTick))
                        .withSchedule(periodTicks, List.of(firstTick % periodTicks)));
        Predicate<Vertex> selected = new SeedParser(builder, name).parseSelection(entry, 0);
        return person -> person.isActive(trigger) && selected.test(person);
    }

    private static TriggerRule createWakeRule(int firstTick, int lastTick) {
        return TriggerRule.ALWAYS.withTicks(firstTick, lastTick).withWake(TriggerRule.Wake.WHILE_ACTIVE);
    }

    private static Seeding.Seed createSeed(Parameter entry, List<String> states, Predicate<Vertex> selected) {
        return new Seeding.Seed(
                selected,
                Parameters.parseNamesOrAll(entry.get("from"), states),
                Parameters.parseName(entry.get("state"), states));
    }

    private static String parseSelector(Parameter entry) {
        return Parameters.requireExclusiveKey(entry, SELECTORS.toArray(String[]::new));
    }

    private Seeding.Seed[] parseEntries(List<Parameter> entries, List<String> states) {
        List<Parameter> ordered = entries.stream()
                .sorted(Comparator.comparingInt(entry -> SELECTORS.indexOf(parseSelector(entry))))
                .toList();
        var seeds = new Seeding.Seed[ordered.size()];
        Arrays.setAll(
                seeds, index -> createSeed(ordered.get(index), states, parseSelection(ordered.get(index), index)));
        return seeds;
    }

    private Predicate<Vertex> parseSelection(Parameter entry, int index) {
        Predicate<VertexView> filter = PersonFilter.parseFilter(entry.get("where"), builder.getGraph());
        return switch (parseSelector(entry)) {
            case "ids" -> parseIds(entry.get("ids")).and(filter);
            case "count" -> parseCount(entry, index, filter);
            default -> parseFraction(entry.get("fraction")).and(filter);
        };
    }

    private Predicate<Vertex> parseIds(Parameter parameter) {
        long[] ids = parameter.asList().stream()
                .mapToLong(builder::requireVertexId)
                .sorted()
                .distinct()
                .toArray();
        for (long id : ids) {
            if (!listedIds.add(id)) {
                throw parameter.createError("id " + id + " is in another seed of the same tick");
            }
        }
        return person -> Arrays.binarySearch(ids, person.getId()) >= 0;
    }

    /** Entries with equal filters take consecutive ranges of one random order of the people not listed by id. */
    private Predicate<Vertex> parseCount(Parameter entry, int index, Predicate<VertexView> filter) {
        String filterKey = describeNode(entry.get("where"));
        long offset = countOffsets.getOrDefault(filterKey, 0L);
        long count = entry.get("count").asLongIn(0, builder.getGraph().vertexCount() - listedIds.size() - offset);
        countOffsets.put(filterKey, offset + count);
        long[] excludedIds =
                listedIds.stream().mapToLong(Long::longValue).sorted().toArray();
        Predicate<VertexView> eligible = filter.and(person -> Arrays.binarySearch(excludedIds, person.getId()) < 0);
        RandomStream order =
                orders.computeIfAbsent(filterKey, key -> builder.addRandomStream(stream.name() + ".order" + key));
        String name = stream.name() + "." + index;
        Sample selected = builder.addSample(name, offset + count, eligible, order);
        if (entry.get("where").isPresent()) {
            var error = entry.get("count")
                    .createError("expected at least " + selected.count() + " people who match 'where'");
            sizeRequirements.add(new Seeding.SizeRequirement(selected, String.valueOf(error.getMessage())));
        }
        if (offset == 0) {
            return person -> person.isInSample(selected);
        }
        Sample earlierSelection = builder.addSample(name + ".taken", offset, eligible, order);
        return person -> person.isInSample(selected) && !person.isInSample(earlierSelection);
    }

    /** Entries take consecutive intervals, modulo 1, of one uniform value per person. */
    private Predicate<Vertex> parseFraction(Parameter parameter) {
        double fraction = parameter.asDoubleIn(0, 1);
        double offset = fractionOffset;
        fractionOffset = (offset + fraction) % 1;
        RandomStream selectionStream = stream;
        return person -> {
            double position = person.drawDouble(selectionStream) - offset;
            return position < (position < 0 ? fraction - 1 : fraction);
        };
    }

    private static String describeNode(Parameter node) {
        return switch (node.getKind()) {
            case ABSENT, TABLE ->
                node.getKeys().stream()
                        .map(key -> key + "=" + describeNode(node.get(key)))
                        .toList()
                        .toString();
            case LIST ->
                node.asList().stream().map(SeedParser::describeNode).sorted().collect(Collectors.joining("\n"));
            case BOOLEAN -> Boolean.toString(node.asBoolean());
            case INTEGER -> Long.toString(node.asLong());
            case REAL -> Double.toHexString(node.asDouble());
            case STRING -> node.asString();
        };
    }
}
