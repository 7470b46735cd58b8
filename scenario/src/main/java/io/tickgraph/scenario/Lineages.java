package io.tickgraph.scenario;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A fork's scenario has the seeds and {@code [model]} tables of its ancestors, so a list of all their scenarios grows with
 * the square of their number. Manifests and the HTTP API therefore list only a short lineage, and a long one is derived. See
 * journal/long-lineages.md.
 */
public final class Lineages {
    /** Also the limit of a lineage that started before release 0.3.0, whose scenarios cannot be derived. */
    public static final int MAX_LISTED_ANCESTOR_COUNT = 25;

    private Lineages() {}

    public static boolean isListed(int ancestorCount) {
        return ancestorCount <= MAX_LISTED_ANCESTOR_COUNT;
    }

    public static int countAncestors(Scenario scenario) {
        return scenario.getHistory().ancestors().size();
    }

    /**
     * Returns {@code scenario} and its ancestors, by the first tick that each governs. The ancestors compute what they did,
     * but have no jar, no last tick, and the defaults of the other top-level keys.
     */
    public static NavigableMap<Integer, Scenario> deriveLineage(Scenario scenario) {
        var scenarios = new TreeMap<Integer, Scenario>();
        List<StoredHistory.Ancestor> ancestors = scenario.getHistory().ancestors();
        int firstTick = 0;
        for (int index = 0; index < ancestors.size(); index++) {
            StoredHistory.Ancestor ancestor = ancestors.get(index);
            String location = ancestor.model().location();
            Node.Table root = Node.Table.createEmpty(location)
                    .withEntry("model", ancestor.model())
                    .withEntry("seed", new Node.Scalar(ancestor.seed(), location))
                    .withEntry("ticks", new Node.Scalar((long) Scenario.MAX_TICK_COUNT, location));
            var history = new StoredHistory(ancestor.version(), ancestors.subList(0, index));
            scenarios.put(firstTick, new Scenario(root, List.of(), new byte[0], history));
            firstTick = ancestor.lastTick() + 1;
        }
        scenarios.put(firstTick, scenario);
        return scenarios;
    }
}
