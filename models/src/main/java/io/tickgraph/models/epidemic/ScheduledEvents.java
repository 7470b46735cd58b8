package io.tickgraph.models.epidemic;

import io.tickgraph.api.Vertex;
import java.util.stream.Stream;

/** Seeds and vaccinations: the changes that neither a signal nor a dwell time causes. */
record ScheduledEvents(
        Seeding seeding, TickCache<Vaccination[]> vaccinations, boolean occursAfterTickZero, boolean defersWakes) {
    static ScheduledEvents declareEvents(Configuration configuration) {
        Seeding seeding = SeedParser.declareSeeding(configuration);
        Vaccination[] vaccinations = InterventionEntry.listEntries(configuration.stage(), "vaccination").stream()
                .map(entry -> Vaccination.declareVaccination(configuration, entry))
                .toArray(Vaccination[]::new);
        return new ScheduledEvents(
                seeding,
                TickCache.indexByTick(vaccinations, Vaccination::activity),
                seeding.hasImports() || vaccinations.length > 0,
                !seeding.wakeTickBounds().isEmpty() || Stream.of(vaccinations).anyMatch(Rollout.class::isInstance));
    }

    /** Skips the ticks in which no seed or rollout can select {@code person}. Must follow an update's last write. */
    void deferWakes(Vertex person) {
        int nextTick = seeding.findNextWakeTick(person);
        for (Vaccination vaccination : vaccinations.getValue(person.getTick())) {
            nextTick = Math.min(nextTick, vaccination.findNextWakeTick(person));
        }
        person.deferTriggerWakes(nextTick);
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
