package io.tickgraph.server.http;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.StoredVersion;

/** The limit on forking a fork that was stored with scenario version 3 or earlier. */
final class StoredForks {
    private StoredForks() {}

    /**
     * Refuses the {@code tick} after which such a fork in the lineage of {@code parent} changed the model or the seed. A new
     * fork would apply that change again under the current rules, and so differ from {@code parent} without an override.
     */
    static void checkForkTick(RunSpec parent, int tick) {
        RunSpec next = parent.getSpecAt(tick + 1);
        if (next.getForkTick() != tick || StoredVersion.isAfterThirdVersion(next.scenarioJson())) {
            return;
        }
        Scenario before = Scenario.parseJson(parent.getSpecAt(tick).scenarioJson());
        Scenario after = Scenario.parseJson(next.scenarioJson());
        if (before.getSeed() != after.getSeed() || !before.computeModelHash().equals(after.computeModelHash())) {
            throw new InvalidInputException("An earlier release applied a fork's overrides to this run after tick="
                    + tick
                    + ", and this release may apply them differently. Fork it at tick=" + (tick + 1)
                    + " to continue its results, or fork its parent at tick=" + tick + " and repeat those overrides");
        }
    }
}
