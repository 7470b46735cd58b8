package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.models.naive.Contact;
import io.tickgraph.engine.models.naive.NaiveEpidemic;
import io.tickgraph.engine.models.naive.Person;
import io.tickgraph.engine.models.naive.TickOutput;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares both engines with {@link NaiveEpidemic} on random scenarios. {@code -Dscenarios=N} runs more of them. */
class EpidemicDifferentialTest extends ModelTestBase {
    /**
     * A seed or an intervention.
     *
     * @param timeKey {@code tick} or {@code start}
     * @param isAddedByFork whether a fork adds it, without {@code timeKey}, to take effect in {@code firstTick}
     */
    private record Entry(String keys, String timeKey, int firstTick, boolean isAddedByFork) {
        String formatFromTickZero() {
            return RandomScenario.joinKeys(keys, timeKey + "=" + firstTick);
        }

        String formatInStage(int stageTick) {
            if (!isAddedByFork) {
                return formatFromTickZero();
            }
            return stageTick >= firstTick ? keys : "";
        }
    }

    static LongStream generateSeeds() {
        String seed = System.getProperty("seed");
        return seed == null
                ? LongStream.range(0, Long.getLong("scenarios", 100))
                : Stream.of(seed.split(",", -1)).mapToLong(Long::parseLong);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void equalsNaiveImplementationWithAndWithoutForks(long seed) throws IOException {
        compareWithNaiveImplementation(seed, "per_tick", false, false);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void equalsNaiveImplementationOfEventMethod(long seed) throws IOException {
        compareWithNaiveImplementation(seed, "event", false, false);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void equalsNaiveImplementationWithEdgeTimes(long seed) throws IOException {
        compareWithNaiveImplementation(seed, "event", true, false);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void equalsNaiveImplementationWithInputsByStratum(long seed) throws IOException {
        compareWithNaiveImplementation(seed, seed % 4 == 3 ? "per_tick" : "event", false, true);
    }

    private void compareWithNaiveImplementation(long seed, String method, boolean hasTimes, boolean hasStrata)
            throws IOException {
        var random = new SplittableRandom(seed);
        var generator = new RandomScenario(
                random, random.nextBoolean() ? "region" : "sex", random.nextInt(3) == 0, random.nextInt(3) == 0);
        boolean directed = random.nextInt(4) == 0;
        List<TestEdge> edges = generateEdges(random, directed);
        Graph graph = createGraph(
                LongStream.range(0, RandomScenario.PERSON_COUNT).toArray(),
                edges,
                directed,
                random.nextInt(1, 6),
                hasTimes);
        int[] stageTicks = {0, random.nextInt(1, 8), random.nextInt(8, 15), RandomScenario.LAST_TICK + 1};
        String disease = generator.generateDisease() + "\ntransmission_method='" + method + "'"
                + (hasTimes ? "\n" + generator.generateEdgeTimes() : "");
        List<Entry> entries = generateEntries(generator, disease, stageTicks);
        if (hasStrata) {
            disease += "\nseeds=" + generator.generateSeedTable();
            entries.replaceAll(entry -> new Entry(
                    generator.stratifyCapacity(entry.keys), entry.timeKey, entry.firstTick, entry.isAddedByFork));
        }
        // In half of the lineages, each fork has another seed.
        IntToLongFunction seedByTick = tick -> seed
                + seed
                        % 2
                        * Arrays.stream(stageTicks, 1, 3)
                                .filter(firstTick -> firstTick <= tick)
                                .count();
        var forks = new ArrayList<Scenario>();
        for (int stage = 0; stage < 3; stage++) {
            int stageTick = stageTicks[stage];
            forks.add(Scenario.parseToml(formatScenario(
                    seedByTick.applyAsLong(stageTick),
                    stageTicks[stage + 1] - 1,
                    disease,
                    entries,
                    entry -> entry.formatInStage(stageTick))));
        }
        // The second fork removes the last intervention, which equals ending it.
        Entry last = entries.getLast();
        if (last.timeKey.equals("start") && last.firstTick < stageTicks[2] && !last.keys.contains("end=")) {
            entries.removeLast();
            forks.set(
                    2,
                    Scenario.parseToml(formatScenario(
                            seedByTick.applyAsLong(stageTicks[2]),
                            RandomScenario.LAST_TICK,
                            disease,
                            entries,
                            entry -> entry.formatInStage(stageTicks[2]))));
            entries.add(new Entry(last.keys + ", end=" + (stageTicks[2] - 1), "start", last.firstTick, false));
        }
        String text = formatScenario(seed, RandomScenario.LAST_TICK, disease, entries, Entry::formatFromTickZero);
        Scenario scenario = Scenario.parseToml(text);
        List<TickOutput> expected = runNaive(scenario, _ -> seed, edges, directed);

        assertOutputs(expected, graph, List.of(scenario), text);
        assertOutputs(
                seed % 2 == 0 ? expected : runNaive(scenario, seedByTick, edges, directed),
                graph,
                forks,
                "stages from the ticks " + Arrays.toString(stageTicks) + " of\n" + text);
        if (seed % 5 == 0) { // The restores are slow.
            AuxiliaryHashes.assertIndependentOfRestores(
                    graph, getGraphPath(0), OutputRecorder.loadLineage(graph, forks), text);
        }
    }

    private static boolean hasActivations(ModelDefinition model) {
        return model.rowTables().stream().anyMatch(table -> table.name().equals("activations"));
    }

    /** Returns the start rows without a later stop row, with which a table that a fork adds begins. */
    private static Set<String> listOpenActivations(List<TickOutput> ticks) {
        var startRows = new HashSet<String>();
        ticks.stream()
                .flatMap(tick -> tick.rows().stream())
                .filter(row -> row.startsWith("activations["))
                .forEach(row -> {
                    if (row.endsWith("1]")) {
                        startRows.add(row);
                    } else {
                        startRows.remove(row.replace("0]", "1]"));
                    }
                });
        return startRows;
    }

    private void assertOutputs(List<TickOutput> expected, Graph graph, List<Scenario> lineage, String description)
            throws IOException {
        List<ModelDefinition> models =
                assertDoesNotThrow(() -> OutputRecorder.loadLineage(graph, lineage), description);
        OutputRecorder reference = OutputRecorder.runReference(graph, models);
        OutputRecorder sharded = OutputRecorder.runSharded(graph, getGraphPath(0), models);
        for (int tick = 0; tick < expected.size(); tick++) {
            TickOutput expectedOutput = expected.get(tick).selectOutputsOf(models.get(tick));
            if (tick > 0 && hasActivations(models.get(tick)) && !hasActivations(models.get(tick - 1))) {
                expectedOutput.rows().removeIf(row -> row.startsWith("activations["));
                expectedOutput.rows().addAll(listOpenActivations(expected.subList(0, tick + 1)));
            }
            assertEquals(
                    expectedOutput, reference.ticks.get(tick), "reference engine, tick=" + tick + ", " + description);
            assertEquals(expectedOutput, sharded.ticks.get(tick), "sharded engine, tick=" + tick + ", " + description);
        }
        assertEquals(reference.digests, sharded.digests, description);
    }

    private static List<Entry> generateEntries(RandomScenario generator, String disease, int[] stageTicks) {
        SplittableRandom random = generator.random();
        var entries = new ArrayList<>(List.of(new Entry("state='I', count=5", "tick", 0, false)));
        if (generator.hasVariants()) {
            entries.add(new Entry("type='vaccination', vaccine='v', compliance=0.2, end=20", "start", 3, false));
        }
        // No other seed may compete with one that has 'among'.
        boolean hasAmong = random.nextInt(5) == 0;
        if (hasAmong) {
            entries.add(new Entry(
                    "state='E', count=3, among=['S', 'V'], every=4, where={age={max=60}}",
                    "tick",
                    stageTicks[1],
                    true));
        }
        for (int stage = 0; stage < 3; stage++) {
            int seedTick = stage == 0 && random.nextBoolean() ? random.nextInt(10) : stageTicks[stage];
            for (String keys : !hasAmong && random.nextBoolean() ? generator.generateSeeds(stage) : List.<String>of()) {
                entries.add(new Entry(keys, "tick", seedTick, stage > 0));
            }
            // More filtered closures than a payload has membership bits.
            for (int count = random.nextInt(6) == 0 ? 14 : 0; count > 0; count--) {
                entries.add(new Entry(generator.generateNarrowClosure(), "start", stageTicks[stage], stage > 0));
            }
            for (int count = random.nextInt(4 - stage); count > 0; count--) {
                String keys = RandomScenario.joinKeys(
                        generator.generateIntervention(
                                entries.stream().anyMatch(entry -> entry.keys.contains("tests_per_day"))),
                        generator.selectRarely("end=" + (stageTicks[stage] + 8)));
                // Without waning, a later fork may add the first way back to eligibility.
                keys += keys.contains("count=") && !disease.contains("from='V'") ? ", repeat=false" : "";
                entries.add(new Entry(
                        keys,
                        "start",
                        stage == 0 ? random.nextInt(2) * random.nextInt(8) : stageTicks[stage],
                        stage > 0));
            }
        }
        return entries;
    }

    private static String formatScenario(
            long seed, int lastTick, String disease, List<Entry> entries, Function<Entry, String> format) {
        Function<String, String> formatList = timeKey -> RandomScenario.formatList(
                entries.stream().filter(entry -> entry.timeKey.equals(timeKey)).map(format));
        return String.join(
                        "\n",
                        "seed=" + seed,
                        "ticks=" + lastTick,
                        "[model]",
                        disease,
                        disease.contains("\nseeds=") ? "" : "seeds=" + formatList.apply("tick"),
                        "interventions=" + formatList.apply("start"),
                        "")
                .replaceAll("\n+", "\n");
    }

    /** Includes self-loops, and parallel edges with equal attributes, whose order has no effect. */
    private static List<TestEdge> generateEdges(SplittableRandom random, boolean directed) {
        boolean weighted = random.nextBoolean();
        var edges = new ArrayList<TestEdge>();
        while (edges.size() < (directed ? 900 : 450)) {
            int source = random.nextInt(RandomScenario.PERSON_COUNT);
            int target = random.nextInt(20) == 0 ? source : random.nextInt(RandomScenario.PERSON_COUNT);
            edges.add(new TestEdge(
                    source, target, (source + target) / 3 % 2, weighted ? (source + target) % 7 / 3.0 : 1));
        }
        return edges;
    }

    private static List<TickOutput> runNaive(
            Scenario scenario, IntToLongFunction seedByTick, List<TestEdge> edges, boolean directed)
            throws IOException {
        List<Person> people = LongStream.range(0, RandomScenario.PERSON_COUNT)
                .mapToObj(id -> new Person(
                        id, Map.of("age", id % 100, "sex", id % 2 == 0 ? "f" : "m", "region", getRegion(id))))
                .toList();
        var contacts = new ArrayList<Contact>();
        var edgeCounts = new HashMap<List<Person>, Integer>();
        for (TestEdge edge : edges) {
            List<Person> ends = List.of(people.get((int) edge.source()), people.get((int) edge.target()));
            Stream.of(ends, directed ? ends : ends.reversed())
                    .distinct()
                    .forEach(pair -> contacts.add(new Contact(
                            pair.getFirst(),
                            pair.getLast(),
                            edgeCounts.merge(pair, 1, Integer::sum) - 1,
                            edge.layer() == HOME ? "home" : "school",
                            edge.weight())));
        }
        contacts.sort(Comparator.comparingInt(contact -> people.indexOf(contact.sender())));
        var naive = new NaiveEpidemic(new ObjectMapper().readTree(scenario.toJson()), seedByTick, people, contacts);
        return Stream.generate(naive::executeTick)
                .limit(RandomScenario.LAST_TICK + 1)
                .toList();
    }
}
