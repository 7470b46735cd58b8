package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.VertexBlock;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The transmissions, indexed for lookup per signal. Pairs of a sender's state and a layer that have the same effect on
 * every recipient form one <em>contact class</em>.
 *
 * @param contactClasses by sender state and layer; {@link #NO_CLASS} if no transmission applies; no layers for a state
 *     that sends no signals
 * @param outcomes by recipient state and contact class; no classes for a state that ignores signals
 */
record TransmissionTable(int[][] contactClasses, int classCount, Outcomes[][] outcomes) {
    static final int NO_CLASS = -1;

    private static final int MAX_CLASS_COUNT = 4096;
    private static final long MAX_RULE_COUNT = 4_000_000;

    /** The competing transmissions of one signal, in ascending order of target state. */
    record Outcomes(int[] states, double[] rates, double totalRate) {
        private static final Outcomes NONE = createOutcomes(List.of());

        private static Outcomes createOutcomes(List<Rule> rules) {
            double[] rates = rules.stream().mapToDouble(Rule::rate).toArray();
            double totalRate = Arrays.stream(rates).reduce(0, Double::sum);
            return new Outcomes(rules.stream().mapToInt(Rule::to).toArray(), rates, totalRate);
        }

        /** Draws a target state for {@code row} in proportion to the rates. */
        int selectState(VertexBlock block, int row, RandomStream stream) {
            int index = 0;
            if (states.length > 1) {
                double position = block.getVertex(row).drawDouble(stream) * totalRate;
                for (double cumulative = rates[0]; position >= cumulative && cumulative < totalRate; ) {
                    cumulative += rates[++index];
                }
            }
            return states[index];
        }
    }

    private record Rule(int from, int to, double rate) {}

    static TransmissionTable buildTable(Parameter model, Disease disease, Layers layers) {
        checkRuleCount(model, disease);
        var classIndexes = new LinkedHashMap<List<Rule>, Integer>();
        int[][] contactClasses = new int[disease.states().size()][];
        Arrays.setAll(contactClasses, state -> classifyLayers(disease, state, layers, classIndexes));
        if (classIndexes.size() > MAX_CLASS_COUNT) {
            throw model.createError("expected at most " + MAX_CLASS_COUNT
                    + " pairs of contact state and layer with distinct transmissions, found " + classIndexes.size());
        }
        var outcomes = new Outcomes[disease.states().size()][0];
        classIndexes.forEach((rules, contactClass) -> rules.stream()
                .collect(Collectors.groupingBy(Rule::from))
                .forEach((from, competingRules) -> {
                    if (outcomes[from].length == 0) {
                        outcomes[from] = new Outcomes[classIndexes.size()];
                        Arrays.fill(outcomes[from], Outcomes.NONE);
                    }
                    outcomes[from][contactClass] = Outcomes.createOutcomes(competingRules);
                }));
        return new TransmissionTable(contactClasses, classIndexes.size(), outcomes);
    }

    private static void checkRuleCount(Parameter model, Disease disease) {
        long ruleCount = disease.transmissions().stream()
                .mapToLong(entry -> (long) entry.from().cardinality()
                        * entry.contact().cardinality()
                        * entry.layers().cardinality())
                .sum();
        if (ruleCount > MAX_RULE_COUNT) {
            throw model.createError("expected at most " + MAX_RULE_COUNT
                    + " combinations of from, contact and layer in the transmissions, found " + ruleCount);
        }
    }

    private static int[] classifyLayers(
            Disease disease, int contactState, Layers layers, Map<List<Rule>, Integer> classIndexes) {
        List<Disease.Transmission> transmissions = disease.transmissions().stream()
                .filter(entry -> entry.contact().get(contactState))
                .toList();
        int[] classes = new int[transmissions.isEmpty() ? 0 : layers.count()];
        Arrays.setAll(classes, layer -> {
            List<Rule> rules = transmissions.stream()
                    .filter(entry -> entry.layers().get(layer))
                    .flatMap(entry -> entry.from().stream().mapToObj(from -> new Rule(from, entry.to(), entry.rate())))
                    .sorted(Comparator.comparingInt(Rule::from)
                            .thenComparingInt(Rule::to)
                            .thenComparingDouble(Rule::rate))
                    .toList();
            return rules.isEmpty() ? NO_CLASS : classIndexes.computeIfAbsent(rules, key -> classIndexes.size());
        });
        return classes;
    }

    boolean isContagious(int state) {
        return contactClasses[state].length > 0;
    }

    boolean isSusceptible(int state) {
        return outcomes[state].length > 0;
    }

    boolean dependsOnLayer() {
        return Stream.of(contactClasses)
                .anyMatch(classes -> Arrays.stream(classes).distinct().count() > 1);
    }
}
