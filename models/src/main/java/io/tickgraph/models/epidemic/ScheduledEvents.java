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
        Stage stage = configuration.stage();
        boolean seedsInEveryTick = SeedEntry.listEntries(stage).stream()
                .anyMatch(entry ->
                        entry.isPeriodic() && entry.parseTicks(stage.calendar()).periodTicks() == 1);
        return new ScheduledEvents(
                seeding,
                TickCache.indexByTick(vaccinations, Vaccination::activity),
                seeding.hasImports() || vaccinations.length > 0,
                !seedsInEveryTick && Stream.of(vaccinations).anyMatch(Rollout.class::isInstance));
    }

    /** Skips the ticks of rollouts in which {@code person} cannot get a dose. Must follow an update's last write. */
    void deferWakes(Vertex person) {
        int nextTick = Integer.MAX_VALUE;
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
