package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Parameter;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The fields that record whom a campaign has vaccinated. A campaign that vaccinates each person once needs one only if
 * a vaccinated person can become eligible again.
 */
final class DoseRecords {
    private DoseRecords() {}

    static void declareFields(Configuration configuration) {
        List<InterventionEntry> entries = InterventionEntry.listEntries(configuration.stage(), "vaccination");
        var changes = new StateGraph();
        changes.addLaterChanges(configuration.stage());
        for (InterventionEntry entry : entries) {
            if (needsRecord(entry, changes)
                    && findField(configuration, entry) == null
                    && configuration.builder().requireCorrectedRule("repeated doses in a vaccination with 'count'")) {
                checkNotStarted(entry);
                configuration.declarations().declareField(formatFieldName(entry), FieldType.UINT8);
            }
        }
    }

    static @Nullable Field findField(Configuration configuration, InterventionEntry entry) {
        return configuration.declarations().findField(formatFieldName(entry));
    }

    static boolean allowsRepeat(Parameter table) {
        return table.get("repeat").asBooleanOr(!table.get("count").isPresent() && !isAlwaysRecorded(table));
    }

    private static boolean isAlwaysRecorded(Parameter table) {
        return DailyDoses.isUsedBy(table) || table.get("vaccine").isPresent();
    }

    private static String formatFieldName(InterventionEntry entry) {
        return "vaccinated_" + entry.formatIdentity();
    }

    private static boolean needsRecord(InterventionEntry entry, StateGraph changes) {
        Parameter table = entry.table();
        if (allowsRepeat(table) || table.get("repeat").isPresent() || isAlwaysRecorded(table)) {
            return !allowsRepeat(table);
        }
        List<String> states = entry.stage().disease().states();
        ActiveTicks ticks = entry.parseTicks();
        return table.get("to").isPresent()
                && ticks.lastTick() > ticks.firstTick()
                && ticks.lastTick() >= entry.stage().firstTick()
                && changes.findReachable(IntStream.of(Parameters.parseName(table.get("to"), states)))
                        .intersects(Parameters.parseNames(table.get("from"), states));
    }

    private static void checkNotStarted(InterventionEntry entry) {
        int startTick = Vaccination.findStartTick(entry);
        if (startTick < entry.stage().firstTick()) {
            throw entry.table()
                    .createError("the fork needs to know whom this vaccination has reached since tick " + startTick
                            + ", which the parent run did not record. Set its 'end' to "
                            + (entry.stage().firstTick() - 1)
                            + " and append another, or run the parent with 'repeat = false'");
        }
    }
}
