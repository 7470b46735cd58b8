package io.tickgraph.models.epidemic;

import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexState;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one vaccination intervention on a person.
 *
 * @param to the state of a vaccinated person, or {@link StateChange#NONE} to keep the state
 * @param protection the value for {@link PersonFields#protection}
 * @param vaccine see {@link Immunity#acquisition}
 * @param doseRecord see {@link DoseRecords}
 */
record Dose(
        PersonFields fields,
        BitSet from,
        int to,
        int protection,
        @Nullable Field vaccine,
        @Nullable Field doseRecord,
        boolean allowsRepeat,
        @Nullable SharedVaccine sharedVaccine,
        Counting counting,
        @Nullable Counter counter) {
    static Dose parseDose(Configuration configuration, InterventionEntry entry) {
        Parameter table = entry.table();
        List<String> states = entry.stage().disease().states();
        boolean changesState = Parameters.requireExclusiveKey(table, "to", "efficacy", "vaccine")
                .equals("to");
        BitSet from = Demography.parseLivingStates(
                table.get(changesState ? Parameters.requireExclusiveKey(table, "from") : "from"), entry.stage());
        int to = changesState ? Parameters.parseName(table.get("to"), states) : StateChange.NONE;
        if (changesState && from.get(to)) {
            throw table.get("to").createError("state '" + states.get(to) + "' must not be in 'from'");
        }
        return new Dose(
                configuration.fields(),
                from,
                to,
                parseProtection(table),
                table.get("vaccine").isPresent() ? Immunity.parseVaccine(configuration, table.get("vaccine")) : null,
                DoseRecords.findField(configuration, entry),
                DoseRecords.allowsRepeat(table),
                SharedVaccine.parseVaccine(configuration, entry),
                configuration.counting(),
                configuration.counting().findCounter("doses"));
    }

    static int parseProtection(Parameter table) {
        return (int) Math.round(table.get("efficacy").asDoubleIn(0, 1, 0) * PersonFields.FULL_PROTECTION);
    }

    boolean isEligible(VertexState person, int state) {
        return from.get(state)
                && (doseRecord == null || allowsRepeat || person.getLong(doseRecord) == 0)
                && !isGivenByOtherCampaign(person);
    }

    boolean isGivenByOtherCampaign(VertexState person) {
        return sharedVaccine != null && sharedVaccine.hasReached(person);
    }

    boolean hasEffect(Vertex person, long change) {
        return to == StateChange.NONE
                ? vaccine != null || person.getLong(fields.protection()) < protection
                : change == StateChange.NONE;
    }

    /** Returns {@code change}, or the dose's change of state if there was none. */
    long giveDose(Vertex person, long change) {
        counting.countEvent(person, counter);
        if (doseRecord != null) {
            person.setLong(doseRecord, 1);
        }
        if (vaccine != null) {
            person.setLong(vaccine, person.getTick() + 1L);
        }
        if (protection > 0) {
            person.setLong(fields.protection(), Math.max(protection, person.getLong(fields.protection())));
        }
        return change == StateChange.NONE ? to : change;
    }
}
