package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.ScenarioHistory;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Identifies the random values of the drawn factors of {@code infectivity} or {@code susceptibility}. People keep their
 * quantiles in a fork that changes the seed, or moves a factor to another index of the product.
 */
final class FactorStreams {
    private record Source(String streamName, int firstTick) {}

    private FactorStreams() {}

    /** Declares the stream of the drawn factor at {@code path} of the {@code [model]} table's {@code key}. */
    static RandomStream declareStream(Configuration configuration, String key, String path) {
        Source source =
                Objects.requireNonNull(mapSources(configuration.stage(), key).get(path));
        if (!source.streamName.equals(path)) {
            configuration
                    .builder()
                    .requireCorrectedRule(
                            "a drawn factor that a fork moves in '" + key + "'", ScenarioHistory.SECOND_VERSION);
        }
        return configuration.declarations().declarePersistentStream(source.streamName, source.firstTick);
    }

    private static Map<String, Source> mapSources(Stage stage, String key) {
        return stage.computeInherited(
                List.of(Source.class, key), Map.of(), (ancestor, inherited) -> matchSources(ancestor, key, inherited));
    }

    private static Map<String, Source> matchSources(Stage stage, String key, Map<String, Source> inherited) {
        Map<String, Parameter> factors = mapDrawnFactors(stage, key);
        Map<String, Parameter> parentFactors = stage.parent() == null ? Map.of() : mapDrawnFactors(stage.parent(), key);
        Map<String, String> parentPaths = stage.hasFourthVersion()
                ? matchByContent(stage.model().get(key), factors, parentFactors)
                : matchByPosition(factors.keySet(), parentFactors.keySet());
        var sources = new LinkedHashMap<String, Source>();
        for (String path : factors.keySet()) {
            Source source = parentPaths.containsKey(path) ? inherited.get(parentPaths.get(path)) : null;
            boolean isNameUsed = inherited.values().stream().anyMatch(other -> other.streamName.equals(path));
            sources.put(
                    path,
                    source != null
                            ? source
                            : new Source(path + (isNameUsed ? "_from_" + stage.firstTick() : ""), stage.firstTick()));
        }
        return sources;
    }

    private static Map<String, Parameter> mapDrawnFactors(Stage stage, String key) {
        var factors = new LinkedHashMap<>(PersonFactor.mapFactors(stage.model().get(key), key));
        factors.values().removeIf(factor -> !isDrawn(factor));
        return factors;
    }

    /** Returns the parent's path of each of {@code factors} that continues one of {@code parentFactors}. */
    private static Map<String, String> matchByContent(
            Parameter product, Map<String, Parameter> factors, Map<String, Parameter> parentFactors) {
        var unmatched = new LinkedHashMap<>(factors);
        var unmatchedInParent = new LinkedHashMap<>(parentFactors);
        var parentPaths = new HashMap<String, String>();
        Consumer<BiPredicate<Map.Entry<String, Parameter>, Map.Entry<String, Parameter>>> matchPairs = isMatch -> {
            for (var factor : factors.entrySet()) {
                for (var candidate : parentFactors.entrySet()) {
                    if (unmatched.containsKey(factor.getKey())
                            && unmatchedInParent.containsKey(candidate.getKey())
                            && isMatch.test(factor, candidate)) {
                        parentPaths.put(factor.getKey(), candidate.getKey());
                        unmatched.remove(factor.getKey());
                        unmatchedInParent.remove(candidate.getKey());
                    }
                }
            }
        };
        matchPairs.accept((factor, candidate) -> factor.getKey().equals(candidate.getKey())
                && Parameters.areEqual(factor.getValue(), candidate.getValue()));
        matchPairs.accept((factor, candidate) -> Parameters.areEqual(factor.getValue(), candidate.getValue()));
        if (unmatched.keySet().equals(unmatchedInParent.keySet())) {
            matchPairs.accept((factor, candidate) -> factor.getKey().equals(candidate.getKey())
                    && Parameters.areEqual(
                            factor.getValue().get("distribution"),
                            candidate.getValue().get("distribution")));
        }
        if (unmatched.size() == 1 && unmatchedInParent.size() == 1) {
            matchPairs.accept((_, _) -> true);
        }
        if (!unmatched.isEmpty() && !unmatchedInParent.isEmpty()) {
            throw product.createError("it is ambiguous which of the fork's drawn factors " + unmatched.keySet()
                    + " continue the parent's " + unmatchedInParent.keySet()
                    + ". Either change their parameters, or add, remove or reorder factors");
        }
        return parentPaths;
    }

    /** The rule of scenario version 3, with the result of {@link #matchByContent}. */
    private static Map<String, String> matchByPosition(Set<String> paths, Set<String> parentPaths) {
        var movedPaths = new ArrayDeque<>(parentPaths);
        movedPaths.removeAll(paths);
        var matches = new HashMap<String, String>();
        for (String path : paths) {
            if (parentPaths.contains(path) || !movedPaths.isEmpty()) {
                matches.put(path, parentPaths.contains(path) ? path : movedPaths.remove());
            }
        }
        return matches;
    }

    private static boolean isDrawn(Parameter factor) {
        return factor.getKind() == Parameter.Kind.TABLE
                && factor.get("distribution").isPresent();
    }
}
