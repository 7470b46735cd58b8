package io.tickgraph.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.javalin.http.ConflictResponse;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.RunRequest;
import java.util.Optional;

/**
 * Checks that a request has all inputs of the run that has its {@code request_id}. They include the scenario's format
 * version, which selects the model rules.
 */
final class RepeatedRequests {
    private RepeatedRequests() {}

    static void checkSubmission(RunRecord run, String graphId, Scenario scenario) {
        RunSpec spec = run.getSpec();
        checkInputs(run, spec.origin().isEmpty() && spec.graphId().equals(graphId));
        checkScenario(run, scenario);
    }

    /** {@code parent} is empty if run {@code parentRunId} does not exist any more. */
    static void checkFork(RunRecord run, RunRequest request, long parentRunId, Optional<RunSpec> parent) {
        RunSpec spec = run.getSpec();
        RunSpec.Origin origin = spec.origin().orElseThrow(() -> createInputConflict(run));
        int tick = Requests.requireKey("tick", request.tick());
        checkInputs(
                run,
                (origin.parentRunId() == parentRunId || origin.parentRunId() == RunSpec.UNKNOWN_RUN_ID)
                        && origin.tick() == tick
                        && (request.graphId() == null || request.graphId().equals(spec.graphId())));
        RunSpec base = parent.orElse(origin.spec());
        if (parent.isEmpty()
                && origin.executingRunId() != parentRunId
                && request.scenarioToml() == null
                && request.scenarioJson() == null) {
            // The parent executed no shared tick, so its scenario was deleted with it. Only the overrides remain.
            checkInputs(
                    run,
                    request.parseLabels("")
                            .source()
                            .overrides()
                            .equals(run.submission().labels().source().overrides()));
            base = spec;
        }
        checkScenario(
                run,
                SubmissionRoutes.resolveScenario(request, base.scenarioJson())
                        .asForkOf(Scenario.parseJson(origin.spec().resolveScenarioJson()), tick));
    }

    private static void checkScenario(RunRecord run, Scenario requested) {
        Scenario stored = Scenario.parseJson(run.getSpec().scenarioJson());
        if (stored.toJson().equals(Scenario.parseJson(requested.toJson()).toJson())) {
            return;
        }
        checkInputs(run, stored.formatInputs().equals(requested.formatInputs()) && isFromEarlierRelease(stored));
        throw createConflict(
                run,
                "an earlier release submitted. A new run may follow corrected rules. Use another request_id for it,"
                        + " or get the stored results with 'tickgraph results " + run.id() + "'");
    }

    private static boolean isFromEarlierRelease(Scenario stored) {
        try {
            return ApiJson.MAPPER
                            .readTree(stored.toJson())
                            .path("format_version")
                            .asInt()
                    < ScenarioHistory.CURRENT_VERSION;
        } catch (JsonProcessingException exception) {
            throw new IllegalStateException("A resolved scenario is not valid JSON", exception);
        }
    }

    private static void checkInputs(RunRecord run, boolean areEqual) {
        if (!areEqual) {
            throw createInputConflict(run);
        }
    }

    private static ConflictResponse createInputConflict(RunRecord run) {
        return createConflict(run, "has other inputs");
    }

    private static ConflictResponse createConflict(RunRecord run, String cause) {
        return new ConflictResponse(
                "request_id '" + run.submission().requestId() + "' belongs to run " + run.id() + ", which " + cause);
    }
}
