package io.tickgraph.scenario;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import io.tickgraph.api.ScenarioHistory;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Reads the version of a stored scenario without parsing its model, which may contain megabytes of tables. */
public final class StoredVersion {
    private static final JsonFactory FACTORY = new JsonFactory();

    private StoredVersion() {}

    /** Returns whether release 0.3.0 or a later one stored {@code scenarioJson}, a result of {@link Scenario#toJson}. */
    public static boolean isAfterThirdVersion(String scenarioJson) {
        return readVersion(scenarioJson) > ScenarioHistory.THIRD_VERSION;
    }

    public static boolean isFirstVersion(String scenarioJson) {
        return readVersion(scenarioJson) == ScenarioHistory.FIRST_VERSION;
    }

    /** Returns a short text for which the other methods give the same results as for {@code scenarioJson}. */
    public static String extractVersion(String scenarioJson) {
        return "{\"format_version\":" + readVersion(scenarioJson) + "}";
    }

    private static long readVersion(String scenarioJson) {
        try (JsonParser parser = FACTORY.createParser(scenarioJson)) {
            parser.nextToken();
            for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
                parser.nextToken();
                if (key.equals("format_version")) {
                    return parser.getLongValue();
                }
                parser.skipChildren();
            }
            // As in StoredHistory, a scenario without the key is that of a new run.
            return ScenarioHistory.CURRENT_VERSION;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
