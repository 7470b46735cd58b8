package io.tickgraph.models.epidemic;

import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one vaccination intervention on a person.
 *
 * @param to the state of a vaccinated person, or {@link StateChange#NONE} to keep the state
 * @param protection the value for {@link PersonFields#protection}
 * @param vaccine see {@link Immunity#acquisition}
 * @param doseRecord see {@link DoseRecords}
 * @param sharedVaccine see {@link SharedVaccine}
 */
record Dose(
        PersonFields fields,
        BitSet from,
        int to,
        int protection,
        @Nullable Field vaccine,
        @Nullable Field doseRecord,
        boolean allowsRepeat,
        Eligibility.@Nullable Exclusion sharedVaccine,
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

    /** Returns what makes a person in one of the states {@link #from} ineligible. */
    List<Eligibility.Exclusion> listExclusions() {
        return Stream.concat(
                        Stream.ofNullable(allowsRepeat ? null : doseRecord)
                                .map(field -> new Eligibility.Exclusion(field, 1)),
                        Stream.ofNullable(sharedVaccine))
                .toList();
    }

    boolean hasEffect(Vertex person, long change) {
        return to == StateChange.NONE
                ? vaccine != null || person.getLong(fields.protection()) < protection
                : change == StateChange.NONE;
    }

    /** Vaccinates all rows. The dose's change of state replaces each of {@code changes} that is {@link StateChange#NONE}. */
    void giveDoses(VertexBlock block, long[] changes) {
        counting.countEvents(block, counter);
        if (doseRecord != null) {
            Columns.writeConstant(block, doseRecord, 1);
        }
        if (vaccine != null) {
            Columns.writeConstant(block, vaccine, block.getTick() + 1L);
        }
        int rowCount = block.getRowCount();
        if (protection > 0) {
            long[] protections = block.readLongs(fields.protection());
            for (int row = 0; row < rowCount; row++) {
                protections[row] = Math.max(protection, protections[row]);
            }
            block.writeLongs(fields.protection(), protections);
        }
        for (int row = 0; row < rowCount; row++) {
            changes[row] = changes[row] == StateChange.NONE ? to : changes[row];
        }
    }
}
