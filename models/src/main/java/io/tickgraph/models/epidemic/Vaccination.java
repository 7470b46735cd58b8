package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Sample;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One vaccination campaign.
 *
 * @param doses the members for whom a dose exists; null if all
 * @param doseRecord see {@link DoseRecords}
 * @param to the state of a vaccinated person, or {@link StateChange#NONE} to keep the state
 * @param protection the value for {@link PersonFields#protection}
 */
record Vaccination(
        PersonFields fields,
        Activity activity,
        Members members,
        @Nullable Sample doses,
        @Nullable Field doseRecord,
        boolean allowsRepeat,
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
            int delayTicks = (int) (Members.drawConstant(rolloutStream, person) * rolloutTicks);
            return person.getTick() - startTick >= delayTicks && person.drawDouble(uptakeStream) < probability;
        }
    }

    static Vaccination declareVaccination(Configuration configuration, InterventionEntry entry) {
        Parameter table = entry.table();

        List<String> states = configuration.stage().disease().states();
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
        int rolloutTicks = table.get("rollout").asIntIn(1, Integer.MAX_VALUE, 1);
        if (rolloutTicks > 1 && findStartTick(entry) > entry.parseTicks().firstTick()) {
            configuration.builder().requireCorrectedRule("the 'rollout' of a vaccination that a fork adds");
        }
        var members = Members.declareMembers(configuration, entry);
        Parameter count = table.get("count");
        return new Vaccination(
                configuration.fields(),
                Activity.declareActivity(configuration, entry, TriggerRule.Wake.WHILE_ACTIVE),
                members,
                count.isPresent()
                        ? configuration
                                .builder()
                                .addSample("interventions." + entry.index(), count.asLongIn(0, Long.MAX_VALUE), members)
                        : null,
                DoseRecords.findField(configuration, entry),
                DoseRecords.allowsRepeat(table),
                new Timing(
                        findStartTick(entry),
                        rolloutTicks,
                        entry.declareStream(configuration, "rollout"),
                        table.get("probability").asDoubleIn(0, 1, 1),
                        entry.declareStream(configuration, "uptake")),
                from,
                to,
                (int) Math.round(table.get("efficacy").asDoubleIn(0, 1, 0) * PersonFields.FULL_PROTECTION));
    }

    /** Returns {@code start}, or the first tick of the fork that added the campaign or moved it, if that is later. */
    static int findStartTick(InterventionEntry entry) {
        Calendar calendar = entry.stage().calendar();
        return Math.max(
                entry.parseTicks().firstTick(),
                entry.findChangeTick(table -> Integer.toString(calendar.parseFirstTick(table.get("start"), 0))));
    }

    /** Vaccinates {@code person} if due. Returns {@code change}, or this campaign's change if there was none. */
    long vaccinatePerson(Vertex person, int state, long change) {
        if (!activity.isTriggered(person)
                || !from.get(change == StateChange.NONE ? state : StateChange.getState(change))) {
            return change;
        }
        boolean hasEffect =
                to == StateChange.NONE ? person.getLong(fields.protection()) < protection : change == StateChange.NONE;
        if (!hasEffect || !(doses == null ? members.test(person) : person.isInSample(doses)) || !timing.isDue(person)) {
            return change;
        }
        if (doseRecord != null) {
            if (!allowsRepeat && person.getLong(doseRecord) != 0) {
                return change;
            }
            person.setLong(doseRecord, 1);
        }
        if (to != StateChange.NONE) {
            return to;
        }
        person.setLong(fields.protection(), protection);
        return change;
    }
}
