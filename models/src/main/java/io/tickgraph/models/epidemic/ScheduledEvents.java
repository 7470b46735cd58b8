package io.tickgraph.models.epidemic;

import io.tickgraph.api.Vertex;

/** Seeds and vaccinations: the changes that neither a signal nor a dwell time causes. */
record ScheduledEvents(Seeding seeding, TickCache<Vaccination[]> vaccinations, boolean occursAfterTickZero) {
    static ScheduledEvents declareEvents(Configuration configuration) {
        Seeding seeding = SeedParser.declareSeeding(configuration);
        Vaccination[] vaccinations = InterventionEntry.listEntries(configuration.stage(), "vaccination").stream()
                .map(entry -> Vaccination.declareVaccination(configuration, entry))
                .toArray(Vaccination[]::new);
        return new ScheduledEvents(
                seeding,
                TickCache.indexByTick(vaccinations, Vaccination::activity),
                seeding.hasImports() || vaccinations.length > 0);
    }

    /** Returns the {@link StateChange} of this tick, given the change that the disease alone would cause. */
    long applyEvents(Vertex person, int state, long diseaseChange) {
        int seededState = seeding.findSeededState(person, state);
        long change = seededState == StateChange.NONE ? diseaseChange : seededState;
        for (Vaccination vaccination : vaccinations.getValue(person.getTick())) {
            change = vaccination.vaccinatePerson(person, state, change);
        }
        return change;
    }
}
