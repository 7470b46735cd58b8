package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Refuses, in a new submission, the seeds and immunities that cannot have the effect that they specify. */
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
                    seed -> seed.tick() < tick,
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
                            + " infection back to a susceptible state. Add one, or remove this source");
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
            changes.addLaterChanges(ancestor);
            sourceStates.or(Cases.findInfectedStates(ancestor.disease()));
            SeedEntry.listEntries(ancestor).stream()
                    .filter(seed -> seed.table().get("variant").asStringOr("").equals(variant))
                    .forEach(seed -> sourceStates.set(seed.state()));
            ancestor.disease().transmissions().forEach(transmission -> exposedStates.or(transmission.from()));
        }
        return changes.findReachable(sourceStates.stream()).intersects(exposedStates);
    }
}
