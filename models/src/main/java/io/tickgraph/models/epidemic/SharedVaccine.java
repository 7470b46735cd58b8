package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;
import org.jspecify.annotations.Nullable;

/**
 * Excludes from a campaign without {@code repeat} the people whom another campaign has given the same {@code vaccine},
 * or at least the same {@code efficacy}.
 */
final class SharedVaccine {
    private SharedVaccine() {}

    /** Returns null if no other campaign can have given the vaccine to a member of {@code entry}. */
    static Eligibility.@Nullable Exclusion parseVaccine(Configuration configuration, InterventionEntry entry) {
        Parameter table = entry.table();
        Parameter vaccine = table.get("vaccine");
        int protection = Dose.parseProtection(table);
        // A rollout skips the people for whom an efficacy has no effect in any case.
        if (DoseRecords.allowsRepeat(table)
                || !(vaccine.isPresent() || (protection > 0 && DailyDoses.isUsedBy(table)))
                || !hasOtherCampaign(entry)
                || !configuration
                        .builder()
                        .requireCorrectedRule("several campaigns of one vaccine", ScenarioHistory.SECOND_VERSION)) {
            return null;
        }
        if (!vaccine.isPresent()) {
            return new Eligibility.Exclusion(configuration.fields().protection(), protection);
        }
        if (Variants.parseNames(entry.stage()).contains(vaccine.asString())) {
            throw vaccine.createError("several campaigns give the vaccine '" + vaccine.asString()
                    + "', so it must not have the name of a variant");
        }
        return new Eligibility.Exclusion(Immunity.declareField(configuration, vaccine.asString()), 1);
    }

    private static boolean hasOtherCampaign(InterventionEntry entry) {
        Stage stage = entry.stage();
        // With demography, a person can age from one filter into another.
        boolean hasDemography = stage.model().get("demography").isPresent();
        return stage.listLineage().stream()
                .flatMap(ancestor -> InterventionEntry.listEntries(ancestor, "vaccination").stream())
                .anyMatch(other -> !other.formatIdentity().equals(entry.formatIdentity())
                        && Parameters.areEqual(
                                other.table().get("vaccine"), entry.table().get("vaccine"))
                        && Dose.parseProtection(other.table()) >= Dose.parseProtection(entry.table())
                        && other.parseTicks().firstTick() <= entry.parseTicks().lastTick()
                        && (hasDemography || other.parseFilter().mayOverlap(entry.parseFilter())));
    }
}
