package io.tickgraph.models.epidemic;

import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;

/** Decides whom one vaccination intervention reaches, and when. */
sealed interface Vaccination permits DailyDoses, Rollout {
    static Vaccination declareVaccination(Configuration configuration, InterventionEntry entry) {
        var dose = Dose.parseDose(configuration, entry);
        var members = Members.declareMembers(configuration, entry);
        return DailyDoses.isUsedBy(entry.table())
                ? DailyDoses.declareDoses(configuration, entry, dose, members)
                : Rollout.declareRollout(configuration, entry, dose, members);
    }

    /** Returns {@code start}, or the first tick of the fork that added the campaign or moved it, if that is later. */
    static int findStartTick(InterventionEntry entry) {
        Calendar calendar = entry.stage().calendar();
        return Math.max(
                entry.parseTicks().firstTick(),
                entry.findChangeTick(table -> Integer.toString(calendar.parseFirstTick(table.get("start"), 0))));
    }

    Activity activity();

    Dose dose();

    /** Returns 1 for each row whose dose is due, and 0 for the others. */
    long[] flagRecipients(VertexBlock block, long[] states, long[] changes);

    /**
     * Returns a lower bound on the next tick in which the campaign's trigger must wake {@code person}, if the person's
     * fields keep their values until then.
     */
    default int findNextWakeTick(Vertex person) {
        return Integer.MAX_VALUE;
    }
}
