package io.tickgraph.server.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.ScenarioSource;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of a submission, a fork or an estimate.
 *
 * @param requestId chosen by the client; a repeated request with the same id returns the existing run
 * @param graphId absent in a fork
 * @param scenarioToml a scenario that refers to no file; excludes {@code scenarioJson}
 * @param scenarioJson a resolved scenario; a fork without either form takes its parent's
 * @param overrides {@code KEY=VALUE} arguments, applied in order
 * @param modelJar an uploaded blob, if the scenario has a model jar
 * @param tick in a fork, the last tick that it shares with its parent
 * @param vertexIdsChecked whether the client has found the scenario's vertex ids in its own copy of the graph
 * @param scenarioName for display; a fork without one takes its parent's
 * @param appliedOverrides for display: {@code KEY=VALUE} arguments that the scenario already contains
 * @param archive for the new run
 */
public record RunRequest(
        @Nullable String requestId,
        @Nullable String graphId,
        @Nullable String scenarioToml,
        @Nullable String scenarioJson,
        @Nullable List<String> overrides,
        @Nullable BlobRef modelJar,
        @Nullable Integer tick,
        boolean vertexIdsChecked,
        @Nullable String name,
        @Nullable String owner,
        @Nullable String priority,
        @Nullable String scenarioName,
        @Nullable List<String> appliedOverrides,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ArchiveRequest archive) {
    public RunLabels parseLabels(String defaultScenarioName) {
        var source = new ScenarioSource(
                Objects.requireNonNullElse(scenarioName, defaultScenarioName),
                Stream.concat(parseOverrides("applied_overrides", appliedOverrides).stream(), parseOverrides().stream())
                        .toList());
        return new RunLabels(
                Objects.requireNonNullElse(name, ""),
                Objects.requireNonNullElse(owner, ""),
                priority == null ? Priority.NORMAL : Priority.parseName(priority),
                source.abbreviateTexts());
    }

    public List<String> parseOverrides() {
        return parseOverrides("overrides", overrides);
    }

    private static List<String> parseOverrides(String key, @Nullable List<String> arguments) {
        if (arguments != null && arguments.stream().anyMatch(Objects::isNull)) {
            throw new InvalidInputException("'" + key + "' must be an array of KEY=VALUE strings");
        }
        return Objects.requireNonNullElse(arguments, List.of());
    }
}
