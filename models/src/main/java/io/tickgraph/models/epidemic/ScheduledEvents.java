package io.tickgraph.models.epidemic;

import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import java.util.stream.Stream;

/** Seeds and vaccinations: the changes that neither a signal nor a dwell time causes. */
record ScheduledEvents(Seeding seeding, TickCache<Vaccination[]> vaccinations, boolean defersWakes) {
    static ScheduledEvents declareEvents(Configuration configuration) {
        Seeding seeding = SeedParser.declareSeeding(configuration);
        Vaccination[] vaccinations = InterventionEntry.listEntries(configuration.stage(), "vaccination").stream()
                .map(entry -> Vaccination.declareVaccination(configuration, entry))
                .toArray(Vaccination[]::new);
        return new ScheduledEvents(
                seeding,
                TickCache.indexByTick(vaccinations, Vaccination::activity),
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

    /** Adds the vaccinations of this tick to {@code changes}, the {@link StateChange}s that take precedence. */
    void applyVaccinations(VertexBlock block, long[] states, long[] changes) {
        for (Vaccination vaccination : vaccinations.getValue(block.getTick())) {
            VertexBlock recipients = block.selectRows(vaccination.flagRecipients(block, states, changes));
            long[] rowChanges = recipients.gatherColumn(changes);
            vaccination.dose().giveDoses(recipients, rowChanges);
            recipients.scatterColumn(rowChanges, changes);
        }
    }
}
