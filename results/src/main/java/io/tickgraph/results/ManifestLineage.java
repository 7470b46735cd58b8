package io.tickgraph.results;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tickgraph.graph.InputChecks;
import io.tickgraph.scenario.Lineages;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The keys of a manifest that hold the scenario of a run and, nested under {@code parent}, those of its ancestors if {@link Lineages#isListed}. */
final class ManifestLineage {
    private ManifestLineage() {}

    static void writeLineage(Provenance provenance, ObjectNode target) throws IOException {
        target.put("seed", provenance.scenario().getSeed())
                .put("model_hash", provenance.scenario().computeModelHash())
                .set("scenario", JsonFiles.MAPPER.readTree(provenance.scenario().toJson()));
        if (!provenance.ancestors().isEmpty()) {
            target.put("fork_tick", provenance.getForkTick());
            if (Lineages.isListed(provenance.ancestors().size())) {
                writeLineage(provenance.getParent(), target.putObject("parent"));
            }
        }
    }

    /** Returns the scenarios, without their jars, by the first tick that each governs. */
    static NavigableMap<Integer, Scenario> parseLineage(JsonNode source) {
        Scenario scenario = Scenario.parseJson(source.path("scenario").toString());
        checkDerivedKey(source, "seed", Long.toString(scenario.getSeed()));
        checkDerivedKey(source, "model_hash", scenario.computeModelHash());
        if (!Lineages.isListed(Lineages.countAncestors(scenario))) {
            NavigableMap<Integer, Scenario> scenarios = Lineages.deriveLineage(scenario);
            checkDerivedKey(source, "fork_tick", Integer.toString(scenarios.lastKey() - 1));
            return scenarios;
        }
        if (!source.has("parent")) {
            var scenarios = new TreeMap<Integer, Scenario>();
            scenarios.put(0, scenario);
            return scenarios;
        }
        NavigableMap<Integer, Scenario> scenarios = parseLineage(source.get("parent"));
        int forkTick = parseTick(source, "fork_tick", scenarios.lastKey(), Scenario.MAX_TICK_COUNT);
        // Release 0.2.0 did not store the ancestors' seeds in a fork's scenario.
        scenarios.put(forkTick + 1, scenario.asForkOf(scenarios.lastEntry().getValue(), forkTick));
        return scenarios;
    }

    static int parseTick(JsonNode parent, String key, int minTick, int maxTick) {
        InputChecks.checkInput(parent.path(key).isInt(), "%s is missing or not an integer", key);
        InputChecks.checkRange(key, parent.get(key).intValue(), minTick, maxTick);
        return parent.get(key).intValue();
    }

    private static void checkDerivedKey(JsonNode source, String key, String expected) {
        String actual = source.path(key).asText();
        InputChecks.checkInput(actual.equals(expected), "%s is '%s', but the scenario has %s", key, actual, expected);
    }
}
