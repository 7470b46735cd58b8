package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.ScenarioHistory;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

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
        Map<String, Source> inherited = stage.parent() == null ? Map.of() : mapSources(stage.parent(), key);
        List<String> paths = PersonFactor.mapFactors(stage.model().get(key), key).entrySet().stream()
                .filter(factor -> isDrawn(factor.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        var movedSources = new ArrayDeque<>(inherited.entrySet().stream()
                .filter(entry -> !paths.contains(entry.getKey()))
                .map(Map.Entry::getValue)
                .toList());
        var sources = new LinkedHashMap<String, Source>();
        for (String path : paths) {
            Source source = inherited.containsKey(path) ? inherited.get(path) : movedSources.poll();
            boolean isNameUsed = inherited.values().stream().anyMatch(other -> other.streamName.equals(path));
            sources.put(
                    path,
                    source != null
                            ? source
                            : new Source(path + (isNameUsed ? "_from_" + stage.firstTick() : ""), stage.firstTick()));
        }
        return sources;
    }

    private static boolean isDrawn(Parameter factor) {
        return factor.getKind() == Parameter.Kind.TABLE
                && factor.get("distribution").isPresent();
    }
}
