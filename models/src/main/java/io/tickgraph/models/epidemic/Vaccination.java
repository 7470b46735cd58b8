package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Sample;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexView;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One vaccination campaign.
 *
 * @param doses the members for whom a dose exists; null if all
 * @param to the state of a vaccinated person, or {@link StateChange#NONE} to keep the state
 * @param protection the value for {@link PersonFields#protection}
 */
record Vaccination(
        PersonFields fields,
        Trigger trigger,
        Predicate<VertexView> members,
        @Nullable Sample doses,
        Timing timing,
        BitSet from,
        int to,
        int protection) {
    /** Spreads the doses over the active ticks. */
    record Timing(
            int startTick,
            int rolloutTicks,
            RandomStream rolloutStream,
            double probability,
            RandomStream uptakeStream) {
        boolean isDue(Vertex person) {
            int delayTicks = (int) (InterventionEntry.drawConstant(rolloutStream, person) * rolloutTicks);
            return person.getTick() - startTick >= delayTicks && person.drawDouble(uptakeStream) < probability;
        }
    }

    static Vaccination declareVaccination(InterventionEntry entry) {
        Parameter table = entry.table();
        Configuration configuration = entry.configuration();
        List<String> states = configuration.disease().states();
        boolean changesState =
                Parameters.requireExclusiveKey(table, "to", "efficacy").equals("to");
        BitSet from = changesState
                ? Parameters.parseNames(table.get("from"), states)
                : Parameters.parseNamesOrAll(table.get("from"), states);
        int to = changesState ? Parameters.parseName(table.get("to"), states) : StateChange.NONE;
        if (changesState && from.get(to)) {
            throw table.get("to").createError("state '" + states.get(to) + "' must not be in 'from'");
        }
        if (table.get("rollout").isPresent() && table.get("threshold").isPresent()) {
            throw table.get("rollout")
                    .createError("'rollout' counts from 'start'; with 'threshold', set 'probability' instead");
        }
        Predicate<VertexView> members = entry.declareMembers();
        Parameter count = table.get("count");
        return new Vaccination(
                configuration.fields(),
                entry.declareTrigger(TriggerRule.Wake.WHILE_ACTIVE),
                members,
                count.isPresent()
                        ? configuration.builder().addSample(entry.name(), count.asLongIn(0, Long.MAX_VALUE), members)
                        : null,
                new Timing(
                        entry.parseStartTick(),
                        table.get("rollout").asIntIn(1, Integer.MAX_VALUE, 1),
                        entry.declareStream("rollout"),
                        table.get("probability").asDoubleIn(0, 1, 1),
                        entry.declareStream("uptake")),
                from,
                to,
                (int) Math.round(table.get("efficacy").asDoubleIn(0, 1, 0) * PersonFields.FULL_PROTECTION));
    }

    /** Vaccinates {@code person} if due. Returns {@code change}, or this campaign's change if there was none. */
    long vaccinatePerson(Vertex person, int state, long change) {
        if (!person.isActive(trigger) || !from.get(change == StateChange.NONE ? state : StateChange.getState(change))) {
            return change;
        }
        boolean hasEffect =
                to == StateChange.NONE ? person.getLong(fields.protection()) < protection : change == StateChange.NONE;
        if (!hasEffect || !(doses == null ? members.test(person) : person.isInSample(doses)) || !timing.isDue(person)) {
            return change;
        }
        if (to != StateChange.NONE) {
            return to;
        }
        person.setLong(fields.protection(), protection);
        return change;
    }
}
