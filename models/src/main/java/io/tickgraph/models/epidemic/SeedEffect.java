package io.tickgraph.models.epidemic;

import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * The change of state that an element of {@code seeds}, or a group of rows of {@code seeds_file}, causes.
 *
 * @param variant empty for the default
 * @param occursLater whether it can occur after tick 0
 */
record SeedEffect(BitSet from, int state, String variant, int firstTick, boolean occursLater) {
    static List<SeedEffect> listEffects(Stage stage) {
        SeedTable table = stage.seedTable();
        return table == null
                ? SeedEntry.listEntries(stage).stream()
                        .map(SeedEntry::createEffect)
                        .toList()
                : table.rowsByKind().values().stream()
                        .map(rows -> TableSeeds.createEffect(stage, rows))
                        .toList();
    }

    Seeding.Seed createSeed(Configuration configuration, TriggerRule ticks, Predicate<Vertex> selected) {
        List<String> names = Variants.parseNames(configuration.stage());
        boolean infects = names.contains(variant) || (!names.isEmpty() && hasDefaultVariant(configuration));
        return new Seeding.Seed(
                ticks,
                selected,
                from,
                infects ? StateChange.encodeVariant(state, Math.max(0, names.indexOf(variant))) : state,
                findProgressionSources(configuration.stage()));
    }

    private BitSet findProgressionSources(Stage stage) {
        var sources = new BitSet();
        if (stage.hasFourthVersionIn(0)) {
            BitSet infected = Cases.findInfectedStates(stage.disease());
            stage.disease().transitions().stream()
                    .filter(transition ->
                            transition.to() == state && infected.get(state) && infected.get(transition.from()))
                    .forEach(transition -> sources.set(transition.from()));
        }
        return sources;
    }

    /** Returns whether the seed's state implies a present or past infection. */
    private boolean hasDefaultVariant(Configuration configuration) {
        Disease disease = configuration.stage().disease();
        return Cases.findInfectedStates(disease).get(state)
                || (Cases.findRecoveredStates(disease).get(state)
                        && !Demography.parseDeadStates(configuration.stage()).get(state)
                        && configuration
                                .builder()
                                .requireCorrectedRule(
                                        "the default 'variant' of a seed into a recovered state",
                                        ScenarioHistory.SECOND_VERSION));
    }
}
