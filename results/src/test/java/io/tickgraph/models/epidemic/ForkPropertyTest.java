package io.tickgraph.models.epidemic;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.ResultLayout;
import io.tickgraph.results.ResultSelection;
import io.tickgraph.results.RunDetails;
import io.tickgraph.results.reference.LineageExecution;
import io.tickgraph.results.reference.ReferenceRun;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forks with random overrides of every key, and compares the result files. {@code -Drounds=N} tries more of them. */
class ForkPropertyTest {
    private static final int FORK_TICK = 6;
    private static final int LAST_TICK = 12;

    private static final String SCENARIO = """
            seed=1
            ticks=12
            output_formats=['csv']
            [model]
            name='epidemic'
            states=['S', 'E', 'I', 'R', 'V', 'D']
            transmissions=[{from='S', to='E', contact='I', probability=0.1}]
            transitions=[
              {from='E', to='I', dwell={distribution='uniform', min=1, max=2}},
              {from='I', to='D', probability=0.1, severe=true, dwell={distribution='fixed', ticks=2}},
              {from='I', to='R', dwell={distribution='uniform', min=1, max=6}},
            ]
            variants=[{name='a'}]
            immunity=[{source='v', protection=0.5}]
            layer_factors=[{layers='work', factor=2}]
            schedules=[{weekdays={sun=0.5}}]
            seeds=[{state='I', count=20}, {state='R', fraction=0.1}, {state='I', tick=2, every=3, fraction=0.02}]
            interventions=[
              {type='closure', factor=0.8, threshold={counters='I', on=25}},
              {type='tracing', states='I', duration=2, cases_per_day=2},
              {type='testing', start=8, tests_per_day=30},
              {type='vaccination', vaccine='v', doses_per_day=5},
              {type='vaccination', from='S', to='V', rollout=20, compliance=0.3},
              {type='isolation', states='I', duration=2, probability=0.3},
            ]
            [model.outputs]
            transitions=true
            activations=true
            derived={sick=['E', 'I'], onsets='new_I'}
            counts=[{name='daily', counters=['sick', 'onsets']}]
            """;

    /** Each line is one change. Its overrides are relative to {@code [model]}, and separated by semicolons. */
    private static final List<String> CHANGES = """
            name='epidemic'
            transmission_method='event'
            states.6='X'
            epihiper.initialState='E'
            start_date=2020-03-02
            ticks_per_day=2
            first_weekday='thu'
            transmissions.0.contact=['E', 'I']
            transmissions.0.from=['S', 'R']
            transmissions.0.from=['S', 'R', 'V']; immunity.1.source='a'; immunity.1.protection=0.9
            transmissions.0.from=['S', 'R']; immunity.1={source='a', protection=1, half_life=2}
            transmissions.0.layers='work'
            transmissions.0.probability=0.3
            transmissions.0.to='I'
            transitions.0.dwell.max=5
            transitions.1.probability=0.5
            transitions.1.severe=false
            transitions.2.to='S'
            transitions.3.from='R'; transitions.3.to='I'; transitions.3.dwell={distribution='geometric', mean=9}
            transitions.1={from='I', to='R', dwell={distribution='fixed', ticks=3}}; transitions.2={from='I', to='D', probability=0.2, dwell={distribution='fixed', ticks=1}}
            weight_attribute=false
            weight_scale=0.5
            edge_times={end='weight', unit='day', origin=-7, traceable_ticks=2}
            layer_attribute='layer'
            layer_factors.0.factor=0.5
            layer_factors.0.layers='school'
            infectivity=2
            susceptibility={by='age', breaks=[30], values=[2, 0.5]}
            variants.1.name='b'
            variants.0.severity=3
            variants.0.transmissibility=2
            immunity.0.half_life=3
            immunity.0.severe_protection=1
            isolation.factor=0.5
            isolation.layers='work'
            schedules.0.by='region'; schedules.0.series="tick,region,factor\\n3,0,0.2"
            interventions.3.by='region'; interventions.3.doses_per_day="tick,region,count\\n0,0,2\\n3,1,4"
            schedules.0.end=6
            schedules.0.hours={min=3, max=9}
            schedules.0.layers='school'
            schedules.0.season={amplitude=0.5, peak=3}
            schedules.0.start=7
            schedules.0.weekdays.mon=3
            schedules.0.where={age={max=40}}
            demography.dead='D'; demography.mortality=0.99
            demography.dead='D'; demography.mortality=0.5; demography.births=false; demography.age_attribute='age'
            demography.dead='D'; demography.mortality=0.999; demography.birth_state='R'; demography.birth_delay={distribution='fixed', ticks=2}
            demography.dead='D'; demography.by='region'; demography.life_table="age,region,qxLIFE_TABLE_ROWS"
            seeds.3.state='E'; seeds.3.tick=9; seeds.3.among='S'; seeds.3.count=3
            seeds.3.state='R'; seeds.3.ids=[1, 2]; seeds.3.variant='a'
            seeds.1.tick=9
            seeds.2.end=6
            seeds.2.every=1
            seeds.2.fraction=0.1
            seeds.2.from='S'
            seeds.2.where={age={min=30}}
            interventions.0.factor=0.1
            interventions.0.layers='school'
            interventions.0.threshold.window=2
            interventions.0.where={age={min=20}}
            interventions.1.cases_per_day=9
            interventions.1.contact_probability=0.3
            interventions.1.duration=5
            interventions.1.start=10
            interventions.1.states='E'
            interventions.1.type='isolation'
            interventions.1.weekdays=['sun', 'wed']
            interventions.2.start=0; interventions.2.delay=2
            interventions.2.sensitivity=0.5; interventions.2.specificity=0.5
            interventions.2.tests_per_day=200; interventions.2.weights={I=5, R=1}
            interventions.3.doses_per_day=20; interventions.3.priority=[{age={min=50}}]
            interventions.3.repeat=true
            interventions.3.vaccine='w'; immunity.0.source=['v', 'w']
            interventions.4.compliance=0.9
            interventions.4.count=10
            interventions.4.end=6
            interventions.4.from=['S', 'R']
            interventions.4.rollout=3; interventions.4.probability=0.5
            interventions.4.to='R'
            interventions.6.type='vaccination'; interventions.6.efficacy=0.9
            interventions.6.type='isolation'; interventions.6.source='testing'; interventions.6.duration=3
            outputs.activations=false
            outputs.counts.0.period=4
            outputs.counts.1={by='region', counters='new_E'}
            outputs.derived.onsets='new_E'
            outputs.derived.sick='new_I'
            outputs.interventions=true
            outputs.transitions=false
            """.replace(
            "LIFE_TABLE_ROWS",
            IntStream.range(0, 300)
                    .mapToObj(region -> "\\n0," + region + ",0.9")
                    .collect(Collectors.joining())).lines().toList();

    /** Changes of a parent that usually keep its results. */
    private static final List<String> NEUTRAL_CHANGES = List.of(
            "transmissions.1={from='S', to='E', contact='E', probability=0}",
            "transmissions.1={from=['R', 'V'], to='E', contact='I', probability=0}",
            "transitions.3={from='E', to='I', dwell={distribution='uniform', min=1, max=2}}; transitions.0={from='E', to='R', probability=0, dwell={distribution='fixed', ticks=1}}",
            "interventions.2.start=99",
            "interventions.6={type='closure', start=99}",
            "outputs.transitions=false");

    /** Passes the parameters of another scenario to the epidemic model, and records the keys that it asks for. */
    public static final class RecordingModel implements Model {
        private static final Set<String> READ_PATHS = new TreeSet<>();

        @Override
        public String getName() {
            return "recording";
        }

        @Override
        public VertexProgram configure(ModelBuilder builder) {
            return ModelDefinition.configure(
                            new EpidemicModel(), recordKeys(builder.getParameters(), ""), builder.getGraph(), 1)
                    .program();
        }

        private static Parameter recordKeys(Parameter parameter, String prefix) {
            return (Parameter) Proxy.newProxyInstance(
                    Parameter.class.getClassLoader(),
                    new Class<?>[] {Parameter.class},
                    (_, method, arguments) -> switch (method.getName()) {
                        case "get" -> {
                            READ_PATHS.add(prefix + arguments[0]);
                            yield recordKeys(parameter.get((String) arguments[0]), prefix + arguments[0] + ".");
                        }
                        case "asList" ->
                            parameter.asList().stream()
                                    .map(element -> recordKeys(element, prefix))
                                    .toList();
                        default -> method.invoke(parameter, arguments);
                    });
        }
    }

    @TempDir
    Path directory;

    private final Map<String, Map<String, List<String>>> filesByScenario = new TreeMap<>();
    private Graph graph;

    @BeforeEach
    void generateGraph() throws IOException {
        new GraphGenerator(GeneratorSpec.of(Profile.REGIONAL, 300, 2, 1)).writeGraph(directory.resolve("graph"));
        graph = Graph.open(directory.resolve("graph"));
    }

    @AfterEach
    void closeGraph() {
        graph.close();
    }

    @Test
    void classifiesAndChangesEveryKeyThatModelReads() {
        for (String change : CHANGES) {
            findModel(applyChange(
                    applyChange(Scenario.parseToml(SCENARIO), change),
                    "name='" + RecordingModel.class.getName() + "'"));
        }
        var unclassifiedPaths = new TreeSet<>(RecordingModel.READ_PATHS);
        unclassifiedPaths.removeIf(path -> ForkKeys.CLASSIFIED_NAMES.stream()
                .anyMatch(name -> isAtOrBelow(path, name) || isAtOrBelow(name, path)));
        assertEquals(Set.of(), unclassifiedPaths);

        Set<String> changedPaths = CHANGES.stream()
                .flatMap(change -> Stream.of(change.split("; ", -1)))
                .map(override -> override.replaceFirst("=.*", "").replaceAll("\\.[0-9]+", ""))
                .collect(Collectors.toSet());
        for (String name : ForkKeys.CLASSIFIED_NAMES) {
            assertTrue(changedPaths.stream().anyMatch(path -> isAtOrBelow(path, name)), "no change of " + name);
            assertTrue(
                    name.equals("name") || RecordingModel.READ_PATHS.contains(name), "the model does not read " + name);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"per_tick", "event"})
    void sharesRowsWithParentAndDependsOnlyOnItsResults(String method) throws IOException {
        Scenario base = applyChange(Scenario.parseToml(SCENARIO), "transmission_method='" + method + "'");
        var random = new SplittableRandom(1);
        int caseCount = Integer.getInteger("rounds", 1) * CHANGES.size();
        int acceptedCount = 0;
        int comparedCount = 0;
        for (int index = 0; index < caseCount; index++) {
            String parentChange = random.nextBoolean() ? selectChange(random, CHANGES) : "name='epidemic'";
            String forkChange = CHANGES.get(index % CHANGES.size())
                    + (random.nextInt(3) == 0 ? "; " + selectChange(random, CHANGES) : "");
            String neutralChange = selectChange(random, NEUTRAL_CHANGES);
            String description =
                    "parent: " + parentChange + "\nfork: " + forkChange + "\nother parent: " + neutralChange;
            Scenario parent = applyChange(base, parentChange);
            Scenario fork = applyChange(parent, forkChange);
            if (!acceptsFork(parent, fork)) {
                continue;
            }
            acceptedCount++;
            Map<String, List<String>> parentFiles = writeFiles(new Provenance(graph.getManifest(), parent));
            Map<String, List<String>> forkFiles = writeFiles(createFork(parent, fork));
            assertSharedRows(parentFiles, forkFiles, description);
            assertEquals(
                    selectColumns(getFile(forkFiles, "ticks.csv"), List.of("digest"), LAST_TICK),
                    computeShardedDigests(parent, fork),
                    description);

            Scenario otherParent = applyChange(parent, neutralChange);
            if (acceptsFork(otherParent, fork)
                    && listCounters(parentFiles, FORK_TICK)
                            .equals(listCounters(
                                    writeFiles(new Provenance(graph.getManifest(), otherParent)), FORK_TICK))) {
                comparedCount++;
                assertEquals(
                        listCounters(forkFiles, LAST_TICK),
                        listCounters(writeFiles(createFork(otherParent, fork)), LAST_TICK),
                        description);
            }
        }
        assertTrue(
                acceptedCount > caseCount / 2 && comparedCount > caseCount / 3,
                acceptedCount + " accepted and " + comparedCount + " compared of " + caseCount);
    }

    @Test
    void countsCasesOfSharedTicksAsParentDoes() throws IOException {
        Scenario parent = Scenario.parseToml(SCENARIO);
        Scenario fork = applyChange(parent, "transitions.3={from='R', to='I', dwell={distribution='fixed', ticks=9}}");
        assertEquals(
                List.of("[20]"),
                selectColumns(getFile(writeFiles(createFork(parent, fork)), "rt.csv"), List.of("cases"), 0));
    }

    @Test
    void countsSeedOfExposedPersonAsCase() throws IOException {
        Map<String, List<String>> files = writeFiles(new Provenance(
                graph.getManifest(),
                applyChange(
                        Scenario.parseToml(SCENARIO),
                        "transmissions.0.probability=0; seeds=[{state='E', ids=[1]}, {state='I', tick=1, ids=[1]}]")));
        assertEquals(
                List.of("[0, 1]", "[1, 1]"),
                selectColumns(getFile(files, "rt.csv"), List.of("tick", "cases"), LAST_TICK));
        assertTrue(getFile(files, "transitions.csv").contains("1,1,I,-1"));
    }

    /** Later ticks add to the secondary cases of {@code rt}, and a fork may add counters. */
    private static void assertSharedRows(
            Map<String, List<String>> parentFiles, Map<String, List<String>> forkFiles, String description) {
        assertFalse(forkFiles.isEmpty());
        parentFiles.forEach((name, parentLines) -> {
            List<String> forkLines = forkFiles.get(name);
            if (forkLines != null) {
                List<String> columns = name.equals("rt.csv") ? List.of("tick", "cases") : listColumns(parentLines);
                if (!name.equals("ticks.csv")) {
                    assertEquals(parentLines.getFirst(), forkLines.getFirst(), name + "\n" + description);
                }
                assertEquals(
                        selectColumns(parentLines, columns, FORK_TICK),
                        selectColumns(forkLines, columns, FORK_TICK),
                        name + "\n" + description);
            }
        });
    }

    private static List<String> listCounters(Map<String, List<String>> files, int lastTick) {
        List<String> lines = getFile(files, "ticks.csv");
        return selectColumns(
                lines,
                listColumns(lines).stream()
                        .filter(name -> !name.equals("digest"))
                        .toList(),
                lastTick);
    }

    private static List<String> getFile(Map<String, List<String>> files, String name) {
        return Objects.requireNonNull(files.get(name), name);
    }

    private static List<String> listColumns(List<String> lines) {
        return List.of(lines.getFirst().split(",", -1));
    }

    private static List<String> selectColumns(List<String> lines, List<String> columns, int lastTick) {
        List<String> header = listColumns(lines);
        return lines.stream()
                .skip(1)
                .map(line -> line.split(",", -1))
                .filter(row -> Integer.parseInt(row[0]) <= lastTick)
                .map(row -> columns.stream()
                        .map(column -> row[header.indexOf(column)])
                        .toList()
                        .toString())
                .toList();
    }

    private static boolean isAtOrBelow(String path, String name) {
        return (path + ".").startsWith(name + ".");
    }

    private static String selectChange(SplittableRandom random, List<String> changes) {
        return changes.get(random.nextInt(changes.size()));
    }

    private static Scenario applyChange(Scenario scenario, String change) {
        return scenario.withOverrides(Stream.of(change.split("; ", -1))
                .map(override -> "model." + override)
                .toList());
    }

    private Optional<ModelDefinition> findModel(Scenario scenario) {
        try {
            return Optional.of(ModelLoader.loadModel(scenario, graph.getManifest(), new byte[0]));
        } catch (InvalidInputException _) {
            return Optional.empty();
        }
    }

    private boolean acceptsFork(Scenario parent, Scenario fork) {
        Optional<ModelDefinition> parentModel = findModel(parent);
        Optional<ModelDefinition> forkModel = parentModel.flatMap(_ -> findModel(fork.asForkOf(parent, FORK_TICK)));
        try {
            forkModel.ifPresent(model -> model.checkForkOf(parentModel.orElseThrow()));
            return forkModel.isPresent();
        } catch (InvalidInputException _) {
            return false;
        }
    }

    private Provenance createFork(Scenario parent, Scenario fork) {
        return new Provenance(graph.getManifest(), parent).createFork(FORK_TICK, fork.asForkOf(parent, FORK_TICK));
    }

    /** Returns the lines of each CSV file by its name. */
    private Map<String, List<String>> writeFiles(Provenance provenance) throws IOException {
        Map<String, List<String>> cachedFiles =
                filesByScenario.get(provenance.scenario().toJson());
        if (cachedFiles != null) {
            return cachedFiles;
        }
        Path outputDirectory = Files.createTempDirectory(directory, "results");
        var tables = new ResultLayout.Tables(
                ResultSelection.selectAll(provenance.scenario().getOutputFormats()), LAST_TICK);
        try (var execution = new LineageExecution(provenance, graph)) {
            ReferenceRun.writeResults(
                    execution,
                    new ResultLayout(0, LAST_TICK, List.of(tables), Map.of()),
                    RunDetails.describeLocalRun("", "", "", List.of()),
                    outputDirectory,
                    _ -> {});
        }
        var linesByName = new TreeMap<String, List<String>>();
        try (var files = Files.newDirectoryStream(outputDirectory, "*.csv")) {
            for (Path file : files) {
                linesByName.put(String.valueOf(file.getFileName()), Files.readAllLines(file));
            }
        }
        filesByScenario.put(provenance.scenario().toJson(), linesByName);
        return linesByName;
    }

    private List<String> computeShardedDigests(Scenario parent, Scenario fork) throws IOException {
        var engine = new ShardedEngine();
        var digests = new ArrayList<String>();
        try (Arena arena = Arena.ofShared();
                var run = new LocalRun(
                        engine.createProgram(findModel(parent).orElseThrow(), graph.getManifest()),
                        LocalRun.mapShardFiles(directory.resolve("graph"), graph.getManifest(), arena),
                        1)) {
            for (int tick = 0; tick <= LAST_TICK; tick++) {
                if (tick == FORK_TICK + 1) {
                    run.continueAsFork(engine.createProgram(
                            findModel(fork.asForkOf(parent, FORK_TICK)).orElseThrow(), graph.getManifest()));
                }
                digests.add("[%016x]".formatted(run.executeNextTick().digest()));
            }
        }
        return digests;
    }
}
