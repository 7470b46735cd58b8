package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Converts an EpiHiper disease model. docs/epidemic-model.md lists the differences in time rules. */
final class EpiHiperParser {
    private static final Set<String> METADATA_KEYS = Set.of("id", "epiHiperSchema", "analysis");
    private static final Set<String> CONTAINER_KEYS =
            Set.of("states", "transmissions", "transitions", "dwellTime", "discrete", "uniform", "normal", "gamma");

    private EpiHiperParser() {}

    static Disease parseDisease(Parameter root, Layers layers) {
        skipMetadata(root, false);
        List<Parameter> stateEntries = Parameters.getElements(root.get("states"));
        List<String> states = Disease.parseStateNames(
                stateEntries.stream().map(entry -> entry.get("id")).toList());
        double[] susceptibilities = stateEntries.stream()
                .mapToDouble(entry -> Parameters.parseRequiredMultiplier(entry, "susceptibility"))
                .toArray();
        double[] infectivities = stateEntries.stream()
                .mapToDouble(entry -> Parameters.parseRequiredMultiplier(entry, "infectivity"))
                .toArray();
        double transmissibility = Parameters.parseMultiplier(root.get("transmissibility"));

        var transmissions = new ArrayList<Disease.Transmission>();
        var statePairs = new HashSet<List<Integer>>();
        for (Parameter entry : root.get("transmissions").asList()) {
            rejectFactorOperations(entry);
            int from = Parameters.parseName(entry.get("entryState"), states);
            int contact = Parameters.parseName(entry.get("contactState"), states);
            if (!statePairs.add(List.of(from, contact))) {
                throw entry.createError("duplicate transmission for entryState '" + states.get(from)
                        + "' and contactState '" + states.get(contact) + "'; EpiHiper applies only one per pair");
            }
            transmissions.add(new Disease.Transmission(
                    createSingleton(from),
                    Parameters.parseName(entry.get("exitState"), states),
                    createSingleton(contact),
                    layers.parseSet(entry.get("layers")),
                    transmissibility
                            * Parameters.parseRequiredMultiplier(entry, "transmissibility")
                            * susceptibilities[from]
                            * infectivities[contact]));
        }
        return new Disease(
                states,
                Parameters.parseName(root.get("initialState"), states),
                transmissions,
                parseTransitions(root.get("transitions").asList(), states));
    }

    /** Normalizes the weights of the branches of each state, as EpiHiper does. */
    private static List<Disease.Transition> parseTransitions(List<Parameter> entries, List<String> states) {
        double[] totalWeights = new double[states.size()];
        for (Parameter entry : entries) {
            totalWeights[Parameters.parseName(entry.get("entryState"), states)] += parseBranchWeight(entry);
        }
        var transitions = new ArrayList<Disease.Transition>();
        for (Parameter entry : entries) {
            rejectFactorOperations(entry);
            int from = Parameters.parseName(entry.get("entryState"), states);
            int to = Parameters.parseName(entry.get("exitState"), states);
            DwellDistribution dwell = parseDwell(entry.get("dwellTime"));
            if (totalWeights[from] > 0) {
                var probability = StratifiedValue.createConstant(parseBranchWeight(entry) / totalWeights[from]);
                transitions.add(new Disease.Transition(from, to, probability, false, new DwellTime(dwell), entry));
            }
        }
        return transitions;
    }

    private static double parseBranchWeight(Parameter entry) {
        return Parameters.parseRequiredMultiplier(
                entry, Parameters.requireExclusiveKey(entry, "probability", "propensity"));
    }

    private static DwellDistribution parseDwell(Parameter dwell) {
        String kind = Parameters.requireExclusiveKey(dwell, "fixed", "discrete", "uniform", "normal", "gamma");
        Parameter value = dwell.get(kind);
        return switch (kind) {
            case "fixed" -> parseFixed(value);
            case "discrete" ->
                DwellParser.createDiscrete(
                        value,
                        value.asList().stream()
                                .mapToInt(entry -> parseTicks(entry.get("value")))
                                .toArray(),
                        value.asList().stream()
                                .mapToDouble(entry -> entry.get("probability").asDoubleIn(0, 1))
                                .toArray());
            case "uniform" -> parseUniform(value);
            case "normal" ->
                value.get("standardDeviation").asDouble() == 0
                        ? parseFixed(value.get("mean"))
                        : DwellDistribution.createNormal(
                                value.get("mean").asDoubleIn(0, DwellDistribution.MAX_TICKS),
                                DwellParser.parsePositive(value.get("standardDeviation")));
            default ->
                DwellDistribution.createGamma(
                        DwellParser.parseGammaShape(value.get("alpha")), DwellParser.parsePositive(value.get("beta")));
        };
    }

    private static DwellDistribution parseFixed(Parameter ticks) {
        return DwellDistribution.createUniform(parseTicks(ticks), parseTicks(ticks));
    }

    private static DwellDistribution parseUniform(Parameter uniform) {
        if (uniform.getKind() == Parameter.Kind.LIST) {
            int[] values = Parameters.getElements(uniform).stream()
                    .mapToInt(EpiHiperParser::parseTicks)
                    .toArray();
            double[] weights = new double[values.length];
            Arrays.fill(weights, 1);
            return DwellDistribution.createDiscrete(values, weights);
        }
        int min = parseTicks(uniform.get("min"));
        int max = parseTicks(uniform.get("max"));
        if (max < min) {
            throw uniform.createError("expected min <= max, found min=" + min + " and max=" + max);
        }
        return DwellDistribution.createUniform(min, max);
    }

    private static int parseTicks(Parameter parameter) {
        return (int) Math.round(parameter.asDoubleIn(0, DwellDistribution.MAX_TICKS));
    }

    private static BitSet createSingleton(int index) {
        var singleton = new BitSet();
        singleton.set(index);
        return singleton;
    }

    private static void rejectFactorOperations(Parameter entry) {
        for (String key : List.of("susceptibilityFactorOperation", "infectivityFactorOperation")) {
            if (entry.get(key).isPresent()) {
                throw entry.get(key)
                        .createError(
                                "factor operations are not supported; add a state with the changed susceptibility or infectivity");
            }
        }
    }

    /** Marks annotations as read, so that only misspelled keys are reported as unknown. */
    private static void skipMetadata(Parameter node, boolean isMetadata) {
        if (node.getKind() == Parameter.Kind.LIST) {
            node.asList().forEach(element -> skipMetadata(element, isMetadata));
        } else if (node.getKind() == Parameter.Kind.TABLE) {
            for (String key : node.getKeys()) {
                if (isMetadata || METADATA_KEYS.contains(key) || key.startsWith("ann:") || key.startsWith("$")) {
                    skipMetadata(node.get(key), true);
                } else if (CONTAINER_KEYS.contains(key)) {
                    skipMetadata(node.get(key), false);
                }
            }
        }
    }
}
