package io.tickgraph.models.epidemic;

import static io.tickgraph.api.event.EventTables.NOT_SUSCEPTIBLE;
import static io.tickgraph.api.event.EventTables.NOT_TABULATED;

import io.tickgraph.api.event.EventTables;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the hazards and the changes of state of a scenario that {@link EventTables} can express. */
record EventCompiler(PersonUpdates people, ExposureFunction function) {
    static EventTables compileTables(PersonUpdates people, ExposureFunction function) {
        var compiler = new EventCompiler(people, function);
        TransitionTable transitions = people.progression().table();
        int stateCount = people.recipients().susceptibleFlags().length;
        double[] hazards = compiler.findUniformHazards(stateCount);
        int[] infectedStates = new int[stateCount];
        Arrays.setAll(infectedStates, state -> {
            if (!people.recipients().table().isSusceptible(state)) {
                return NOT_SUSCEPTIBLE;
            }
            int[] targets = Stream.of(people.recipients().table().outcomes()[state])
                    .flatMapToInt(outcomes -> Arrays.stream(outcomes.states()))
                    .distinct()
                    .toArray();
            return targets.length == 1 ? compiler.tabulateChange(state, targets[0]) : NOT_TABULATED;
        });
        int[] nextStates = new int[stateCount];
        Arrays.setAll(
                nextStates,
                state -> transitions.countBranches(state) == 1
                        ? compiler.tabulateChange(state, transitions.getFirstTarget(state))
                        : NOT_TABULATED);
        return new EventTables(
                people.fields().state(),
                people.fields().exitTick(),
                hazards,
                infectedStates,
                nextStates,
                people.progression().dwellStream(),
                transitions.createSampler(),
                people.counting().occupancy().tables(),
                people.counting().entries().tables());
    }

    /** Returns {@code to} if {@link PersonUpdates} does nothing for the change that the tables omit. */
    private int tabulateChange(int from, int to) {
        TransitionTable transitions = people.progression().table();
        boolean isTabulated = people.recipients().variants() == null
                && people.demography() == null
                && people.transitions() == null
                && people.activations() == null
                // Only an update by the model cancels a deferral of wakes.
                && !people.events().defersWakes()
                && people.counting().levels().length == 0
                && people.caseResponse().testing() == null
                && people.caseResponse().detectedFlags()[to] == 0
                && transitions.countBranches(from) <= 1
                && transitions.hasOneDistribution(to);
        return isTabulated ? to : NOT_TABULATED;
    }

    /** Multiplies in the order of a detailed attempt, so that adding an output or a later intervention changes no hazard. */
    private double @Nullable [] findUniformHazards(int stateCount) {
        Recipients recipients = people.recipients();
        TransmissionTable table = recipients.table();
        Restrictions restrictions = function.restrictions().current();
        if (people.transitions() != null
                || restrictions.readsLayer()
                || function.alwaysReadsLayer()
                || function.strength().weight() != null
                || function.times() != null
                || recipients.variants() != null
                || recipients.protection() != null
                || !(recipients.trial().susceptibility() instanceof PersonFactor.Stratified(StratifiedValue factor))
                || factor.attribute() != null) {
            return null;
        }
        int[] susceptibleStates =
                IntStream.range(0, stateCount).filter(table::isSusceptible).toArray();
        for (int state : susceptibleStates) {
            for (int contactClass = 0; contactClass < table.classCount(); contactClass++) {
                TransmissionTable.Outcomes outcomes = table.outcomes()[state][contactClass];
                if (outcomes.states().length != 1
                        || outcomes.states()[0] != recipients.findUniformTarget(state)
                        || outcomes.totalRate() != table.outcomes()[susceptibleStates[0]][contactClass].totalRate()) {
                    return null;
                }
            }
        }
        double scale = function.strength().layerFactors()[0];
        double strength = scale > 0
                ? Exposure.getStrength(Exposure.encodeWord(Math.max(scale, restrictions.minStrength()), 0, 0))
                : 0;
        double[] hazards = new double[stateCount];
        for (int state = 0; state < stateCount; state++) {
            if (table.isContagious(state) && table.contactClasses()[state][0] != TransmissionTable.NO_CLASS) {
                TransmissionTable.Outcomes outcomes =
                        table.outcomes()[susceptibleStates[0]][table.contactClasses()[state][0]];
                hazards[state] =
                        recipients.trial().computeRate(outcomes, outcomes.totalRate() * strength, factor.values()[0]);
            }
        }
        return hazards;
    }
}
