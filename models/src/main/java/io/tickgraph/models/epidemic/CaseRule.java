package io.tickgraph.models.epidemic;

import io.tickgraph.api.RandomStream;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import java.util.BitSet;

/**
 * An isolation or tracing intervention. A person who enters one of {@code states} is detected with {@code probability}.
 * All rules share one detection draw, so that rules with equal probabilities act on the same cases.
 */
record CaseRule(
        InterventionEntry entry,
        Activity activity,
        BitSet states,
        double probability,
        RandomStream detectionStream,
        Members members,
        int durationTicks) {
    static CaseRule[] declareRules(Configuration configuration, String type) {
        return InterventionEntry.listEntries(configuration.stage(), type).stream()
                .map(entry -> new CaseRule(
                        entry,
                        // An ancestor detects nobody; its rules only receive the signals in transit.
                        configuration.isAncestor()
                                ? new Activity(entry.parseTicks(), null)
                                : Activity.declareActivity(configuration, entry, TriggerRule.Wake.NEVER),
                        Parameters.parseNames(
                                entry.table().get("states"),
                                configuration.stage().disease().states()),
                        entry.table().get("probability").asDoubleIn(0, 1, 1),
                        configuration.declarations().declareStream("detection"),
                        Members.declareMembers(configuration, entry),
                        entry.table().get("duration").asIntIn(1, Integer.MAX_VALUE)))
                .toArray(CaseRule[]::new);
    }

    boolean detectsEntry(Vertex person, int state) {
        return states.get(state)
                && activity.ticks().containsTick(person.getTick())
                && activity.isTriggered(person)
                && person.drawDouble(detectionStream) < probability;
    }
}
