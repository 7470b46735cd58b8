package io.tickgraph.cli.calibration;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Parameter;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.StudyFile;
import io.tickgraph.server.api.ApiJson;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A validated fit file. See docs/calibration.md for the format.
 *
 * @param scenario ends with the last observation, unless it is invalid then
 * @param seed of the sampler, which draws the seeds of the runs
 * @param generationCount includes the last generation, which runs the posterior
 */
record Fit(
        Scenario scenario,
        List<Prior> priors,
        List<ObservedData> observations,
        long seed,
        int memberCount,
        int generationCount) {
    private static final int MIN_MEMBER_COUNT = 20;
    private static final int DEFAULT_MEMBER_COUNT = 50;
    private static final int MAX_MEMBER_COUNT = 10_000;
    private static final int DEFAULT_GENERATION_COUNT = 5;
    private static final int MAX_GENERATION_COUNT = 100;
    private static final int MAX_PRIOR_COUNT = 500;

    static Fit readFit(Path path, GraphManifest graph) {
        var file = new StudyFile(path);
        Parameter root = file.getRoot();
        Scenario base = file.readScenario();
        List<Prior> priors = parsePriors(root.get("priors"), base);
        ModelDefinition model = validatePriors(base, priors, graph);
        Parameter observed = root.get("observed");
        List<Parameter> entries = observed.getKind() == Parameter.Kind.TABLE ? List.of(observed) : observed.asList();
        if (entries.isEmpty()) {
            throw observed.createError("expected a table [observed] with the file, the counter and the likelihood");
        }
        List<ObservedData> observations = entries.stream()
                .map(entry -> ObservedFile.readData(file, entry, model, base.getFinalTick()))
                .toList();
        var fit = new Fit(
                shortenScenario(base, priors, observations, graph),
                priors,
                observations,
                root.get("seed").asLongIn(Long.MIN_VALUE, Long.MAX_VALUE, base.getSeed()),
                root.get("members").asIntIn(MIN_MEMBER_COUNT, MAX_MEMBER_COUNT, DEFAULT_MEMBER_COUNT),
                root.get("generations").asIntIn(2, MAX_GENERATION_COUNT, DEFAULT_GENERATION_COUNT));
        file.checkAllKeysRead();
        return fit;
    }

    private static List<Prior> parsePriors(Parameter table, Scenario scenario) {
        JsonNode root;
        try {
            root = ApiJson.MAPPER.readTree(scenario.toJson());
        } catch (JsonProcessingException exception) {
            throw new IllegalStateException("A resolved scenario is not valid JSON", exception);
        }
        var priors = new ArrayList<Prior>();
        var keys = new HashSet<String>();
        for (String pattern : table.getKeys()) {
            Parameter entry = table.get(pattern);
            Prior prior = Prior.parsePrior(pattern, entry);
            List<String> path = StudyFile.parseKeyPath(pattern, entry);
            if (!path.getFirst().equals("model")) {
                throw entry.createError("expected a key that starts with 'model.'");
            }
            List<String> matches =
                    expandWildcards(root, path, 0).map(StudyFile::formatKeyPath).toList();
            if (matches.isEmpty()) {
                throw entry.createError("the scenario has no array or table in the position of '*'");
            }
            for (String key : matches) {
                if (!keys.add(key)) {
                    throw entry.createError("'" + key + "' has two priors");
                }
                priors.add(new Prior(key, entry, prior.quantileFunction(), prior.isInteger()));
            }
        }
        if (priors.isEmpty() || priors.size() > MAX_PRIOR_COUNT) {
            throw table.createError("expected priors for 1 to " + MAX_PRIOR_COUNT + " keys, found " + priors.size());
        }
        return priors;
    }

    /** Replaces each {@code *} in {@code path} from {@code depth} with every index or key that {@code node} has there. */
    private static Stream<List<String>> expandWildcards(JsonNode node, List<String> path, int depth) {
        if (depth == path.size()) {
            return Stream.of(path);
        }
        Stream<String> names = !path.get(depth).equals("*")
                ? Stream.of(path.get(depth))
                : node.isArray()
                        ? IntStream.range(0, node.size()).mapToObj(Integer::toString)
                        : node.properties().stream().map(Map.Entry::getKey);
        return names.flatMap(name -> {
            var expanded = new ArrayList<>(path);
            expanded.set(depth, name);
            JsonNode child =
                    node.isArray() && name.matches("[0-9]{1,9}") ? node.path(Integer.parseInt(name)) : node.path(name);
            return expandWildcards(child, expanded, depth + 1);
        });
    }

    /** Returns the model at the medians, after loading it with the least and the greatest value of each prior. */
    private static ModelDefinition validatePriors(Scenario base, List<Prior> priors, GraphManifest graph) {
        ModelDefinition model = loadModel(base, priors, new double[priors.size()], graph);
        for (int index = 0; index < priors.size(); index++) {
            Prior prior = priors.get(index);
            for (double coordinate : new double[] {-Prior.MAX_COORDINATE, Prior.MAX_COORDINATE}) {
                double[] coordinates = new double[priors.size()];
                coordinates[index] = coordinate;
                try {
                    loadModel(base, priors, coordinates, graph);
                } catch (InvalidInputException exception) {
                    throw prior.source()
                            .createError("the prior allows the value " + prior.formatValue(coordinate)
                                    + ", which the model refuses. Limit it with min and max.\n"
                                    + exception.getMessage());
                }
            }
        }
        return model;
    }

    private static ModelDefinition loadModel(
            Scenario base, List<Prior> priors, double[] coordinates, GraphManifest graph) {
        try {
            Scenario scenario = base.withOverrides(IntStream.range(0, priors.size())
                    .mapToObj(index ->
                            priors.get(index).key() + "=" + priors.get(index).formatValue(coordinates[index]))
                    .toList());
            return ModelLoader.loadModel(scenario, graph, scenario.getModelJar());
        } catch (InvalidInputException exception) {
            if (String.valueOf(exception.getMessage()).contains("expected an integer")) {
                throw new InvalidInputException(
                        exception.getMessage() + "\nThe prior of an integer key needs integer = true.", exception);
            }
            throw exception;
        }
    }

    private static Scenario shortenScenario(
            Scenario base, List<Prior> priors, List<ObservedData> observations, GraphManifest graph) {
        int lastTick = observations.stream()
                .mapToInt(data -> data.counterSeries().intervals().getLast().lastTick())
                .max()
                .orElseThrow();
        try {
            Scenario shortened = base.withOverrides(List.of("ticks=" + lastTick));
            validatePriors(shortened, priors, graph);
            return shortened;
        } catch (InvalidInputException _) {
            return base; // A key such as snapshot_ticks refers to a later tick.
        }
    }
}
