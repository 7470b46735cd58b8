package io.tickgraph.models.epidemic;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Reachability among states. */
final class StateGraph {
    private record Change(BitSet from, int to) {}

    private final List<Change> changes = new ArrayList<>();

    void addTransmissions(Stage stage) {
        stage.disease().transmissions().forEach(transmission -> addChange(transmission.from(), transmission.to()));
    }

    /** Adds the transitions of {@code stage}, and those of its seeds and vaccinations that the filters accept. */
    void addScheduledChanges(
            Stage stage, Predicate<SeedEffect> seedFilter, Predicate<InterventionEntry> vaccinationFilter) {
        List<String> states = stage.disease().states();
        stage.disease().transitions().forEach(transition -> addChange(transition.from(), transition.to()));
        SeedEffect.listEffects(stage).stream().filter(seedFilter).forEach(seed -> addChange(seed.from(), seed.state()));
        InterventionEntry.listEntries(stage, "vaccination").stream()
                .filter(vaccinationFilter)
                .map(InterventionEntry::table)
                .filter(table -> table.get("to").isPresent())
                .forEach(table -> addChange(
                        Parameters.parseNames(table.get("from"), states),
                        Parameters.parseName(table.get("to"), states)));
    }

    /** Adds all changes of {@code stage} that can occur after tick 0. */
    void addLaterChanges(Stage stage) {
        addScheduledChanges(stage, SeedEffect::occursLater, _ -> true);
        addTransmissions(stage);
    }

    void addChange(BitSet from, int to) {
        changes.add(new Change(from, to));
    }

    void addChange(int from, int to) {
        var states = new BitSet();
        states.set(from);
        addChange(states, to);
    }

    /** Returns {@code initialStates} and the states to which a sequence of changes leads from them. */
    BitSet findReachable(IntStream initialStates) {
        return findReachable(initialStates, new BitSet());
    }

    /** Like {@link #findReachable(IntStream)}, without the changes that enter one of {@code excludedStates}. */
    BitSet findReachable(IntStream initialStates, BitSet excludedStates) {
        var reached = new BitSet();
        initialStates.forEach(reached::set);
        for (int count = 0; count < reached.cardinality(); ) {
            count = reached.cardinality();
            for (Change change : changes) {
                if (!reached.get(change.to) && !excludedStates.get(change.to) && reached.intersects(change.from)) {
                    reached.set(change.to);
                }
            }
        }
        return reached;
    }
}
