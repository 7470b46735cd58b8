package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.VertexBlock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends, in the first tick of a fork, the infections, diagnoses and waiting cases that the fork's rules would not end.
 *
 * @param newSusceptibleFlags by state, whether it is susceptible in the fork and not in its parent
 * @param obsoleteWaitingFields the waiting cases of the rules that the fork changes, and that are not active in that tick
 */
record InheritedFields(
        long[] newSusceptibleFlags,
        @Nullable Variants variants,
        @Nullable Testing testing,
        List<Field> obsoleteWaitingFields) {
    /** Returns null unless the scenario is a fork that converts these fields. */
    static @Nullable InheritedFields findFields(
            Configuration configuration, @Nullable Variants variants, @Nullable Testing testing) {
        Stage stage = configuration.stage();
        Stage parent = stage.parent();
        if (parent == null || !stage.hasFourthVersion()) {
            return null;
        }
        // A parent that starts with the fork has executed no tick.
        Stage previous = stage.listLineage().reversed().stream()
                .filter(ancestor -> ancestor.firstTick() < stage.firstTick())
                .findFirst()
                .orElseThrow();
        var waitingFields = new ArrayList<>(listWaitingFields(
                configuration,
                CaseResponse.listEntries(previous).stream().filter(entry -> !ForkRules.hasEqualEntry(stage, entry))));
        waitingFields.removeAll(listWaitingFields(
                configuration,
                CaseResponse.listEntries(stage).stream()
                        .filter(entry -> entry.parseTicks().containsTick(stage.firstTick()))));
        return new InheritedFields(
                Columns.tabulateFlags(stage.disease().states().size(), findNewSusceptibleStates(stage, parent)::get),
                variants,
                testing,
                List.copyOf(waitingFields));
    }

    static BitSet findNewSusceptibleStates(Stage stage, Stage parent) {
        BitSet states = Cases.findSusceptibleStates(stage.disease());
        states.andNot(Cases.findSusceptibleStates(parent.disease()));
        return states;
    }

    private static List<Field> listWaitingFields(Configuration configuration, Stream<InterventionEntry> entries) {
        return entries.flatMap(entry -> Stream.ofNullable(CaseRule.declareWaitingField(configuration, entry)))
                .distinct()
                .toList();
    }

    void adaptToFork(VertexBlock block, long[] states) {
        VertexBlock susceptible = Columns.selectFlagged(block, newSusceptibleFlags, states);
        if (variants != null) {
            variants.endInfections(susceptible);
        }
        if (testing != null) {
            susceptible.writeLongs(testing.diagnosed(), susceptible.createColumn());
        }
        obsoleteWaitingFields.forEach(field -> block.writeLongs(field, block.createColumn()));
    }
}
