package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Quota;
import io.tickgraph.api.Selection;
import io.tickgraph.api.TriggerRule;
import java.util.List;

/** Seeds that choose their {@code count} among the people who are in certain states after the previous tick. */
final class AmongSeeds {
    private AmongSeeds() {}

    static Seeding.Seed declareSeed(
            Configuration configuration, SeedEntry entry, List<SeedEntry> allEntries, String streamName) {
        if (!entry.parseSelector().equals("count") || entry.tick() == 0) {
            throw entry.table().get("among").createError("'among' requires 'count', and a 'tick' after 0");
        }
        PersonFilter filter = entry.parseFilter(configuration);
        Calendar calendar = configuration.stage().calendar();
        TriggerRule ticks = entry.parseTicks(calendar);
        for (SeedEntry other : allEntries) {
            if (entry.competesWith(other, configuration)) {
                throw entry.table()
                        .createError(
                                "seeds[" + other.index()
                                        + "] may select the same people in the same tick, so 'count' would not be exact. Use other ticks, states or filters");
            }
        }
        ModelBuilder builder = configuration.builder();
        String name = "among_seeds." + entry.index();
        Field state = configuration.fields().state();
        Selection selection = builder.addSelection(
                streamName,
                builder.addTrigger(name, ticks),
                Quota.ofPriorities(entry.table().get("count").asLongIn(0, Quota.MAX_COUNT), 1, 1),
                new Eligibility(
                        state,
                        Eligibility.tabulateStates(configuration.stage(), entry.from()),
                        List.of(),
                        null,
                        List.of(),
                        new Members(filter, 1, null)));
        return entry.createSeed(configuration, person -> person.isSelected(selection));
    }
}
