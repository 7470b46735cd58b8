package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Refuses, in a new submission, the seeds, vaccinations and immunities that cannot have the effect that they specify. */
final class EffectChecks {
    private EffectChecks() {}

    static void checkScenario(Configuration configuration) {
        if (configuration.builder().isSubmittedAfter(ScenarioHistory.SECOND_VERSION)) {
            Stage stage = configuration.stage();
            SeedEntry.listEntries(stage).stream()
                    .filter(seed -> seed.table().get("from").isPresent()
                            && !seed.isPeriodic()
                            && seed.tick() >= stage.firstTick())
                    .forEach(seed -> checkFrom(stage, seed));
            checkImmunity(stage);
        }
        if (configuration.stage().hasFourthVersion()) {
            SeedEntry.listEntries(configuration.stage()).forEach(EffectChecks::checkEnd);
            InterventionEntry.listEntries(configuration.stage(), "vaccination").forEach(EffectChecks::checkRepeat);
        }
    }

    /** The comparison of a fork's seeds with its parent's reads the key, so the loader cannot report it. */
    private static void checkEnd(SeedEntry seed) {
        if (seed.isNew() && !seed.isPeriodic() && seed.table().getKeys().contains("end")) {
            throw seed.table().get("end").createError("'end' requires 'every'");
        }
    }

    /** A dose of a vaccine changes no state, so its recipient would be eligible again in the next tick. */
    private static void checkRepeat(InterventionEntry entry) {
        Parameter table = entry.table();
        ActiveTicks ticks = entry.parseTicks();
        if (table.get("vaccine").isPresent()
                && DoseRecords.allowsRepeat(table)
                && !DailyDoses.isUsedBy(table)
                && ticks.lastTick() > ticks.firstTick()
                && ticks.lastTick() >= entry.stage().firstTick()) {
            throw table.get("repeat")
                    .createError("with 'vaccine', 'repeat = true' would give the same people a dose in every active"
                            + " tick. Remove it, set 'doses_per_day', or set 'end' to 'start'. For a booster, name a second"
                            + " vaccine; to vaccinate the people who return to a 'from' state, use 'to'");
        }
    }

    private static void checkFrom(Stage stage, SeedEntry seed) {
        Parameter from = seed.table().get("from");
        List<String> states = stage.disease().states();
        int initialState = stage.disease().initialState();
        if (seed.tick() == 0) {
            if (!seed.from().get(initialState)) {
                throw from.createError("the seed selects nobody, since everyone is in the state '"
                        + states.get(initialState) + "' before tick 0");
            }
        } else if (seed.parseSelector().equals("count")) {
            BitSet skippedStates = findOccupiedStates(stage, seed.tick());
            skippedStates.andNot(seed.from());
            if (!skippedStates.isEmpty()) {
                throw from.createError("the seed would skip the selected people in the states "
                        + Parameters.formatNames(
                                skippedStates.stream().mapToObj(states::get).toList())
                        + ", and so give fewer cases than its 'count'. Replace 'from' with 'among'");
            }
        }
    }

    /** Returns a superset of the states that people are in before {@code tick}. */
    static BitSet findOccupiedStates(Stage stage, int tick) {
        var changes = new StateGraph();
        var contactStates = new BitSet();
        for (Stage ancestor : stage.listLineage()) {
            changes.addScheduledChanges(
                    ancestor,
                    seed -> seed.firstTick() < tick,
                    vaccination -> vaccination.parseTicks().firstTick() < tick);
            ancestor.disease().transmissions().forEach(transmission -> contactStates.or(transmission.contact()));
        }
        int initialState = stage.disease().initialState();
        if (changes.findReachable(IntStream.of(initialState)).intersects(contactStates)) {
            stage.listLineage().forEach(changes::addTransmissions);
        }
        return changes.findReachable(IntStream.of(initialState));
    }

    private static void checkImmunity(Stage stage) {
        Parameter immunity = stage.model().get("immunity");
        if (stage.parent() != null
                && Parameters.areEqual(immunity, stage.parent().model().get("immunity"))) {
            return;
        }
        List<String> variants = Variants.parseNames(stage);
        for (Parameter entry : immunity.asList()) {
            for (Parameter source : Parameters.getElements(entry.get("source"))) {
                if (variants.contains(source.asString()) && !canProtect(stage, source.asString())) {
                    throw source.createError("the immunity from '" + source.asString()
                            + "' has no effect: it starts when a person is susceptible again, but no transition leads from an"
                            + " infection back to a susceptible state. Add one, remove this source, or set"
                            + " 'variant' in the seed of the people who have recovered from it");
                }
            }
        }
    }

    /** Returns whether a person can be exposed after acquiring the immunity of {@code variant}. */
    private static boolean canProtect(Stage stage, String variant) {
        var changes = new StateGraph();
        var sourceStates = new BitSet();
        var exposedStates = new BitSet();
        for (Stage ancestor : stage.listLineage()) {
            if (InterventionEntry.listEntries(ancestor, "vaccination").stream()
                    .anyMatch(
                            entry -> entry.table().get("vaccine").asStringOr("").equals(variant))) {
                return true;
            }
            changes.addScheduledChanges(
                    ancestor,
                    seed -> seed.occursLater() && !(stage.hasFourthVersion() && addsNoVariant(ancestor, seed)),
                    _ -> true);
            changes.addTransmissions(ancestor);
            sourceStates.or(Cases.findInfectedStates(ancestor.disease()));
            SeedEffect.listEffects(ancestor).stream()
                    .filter(seed -> seed.variant().equals(variant))
                    .forEach(seed -> sourceStates.set(seed.state()));
            ancestor.disease().transmissions().forEach(transmission -> exposedStates.or(transmission.from()));
        }
        return changes.findReachable(sourceStates.stream()).intersects(exposedStates);
    }

    /** Returns whether {@code seed} moves uninfected people, whom it gives no variant unless its state implies one. */
    private static boolean addsNoVariant(Stage stage, SeedEffect seed) {
        int initialState = stage.disease().initialState();
        return seed.variant().isEmpty()
                && seed.from().get(initialState)
                && seed.state() != initialState
                && !Cases.findSusceptibleStates(stage.disease()).get(seed.state());
    }
}
