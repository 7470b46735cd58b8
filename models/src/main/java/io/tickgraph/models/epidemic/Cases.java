package io.tickgraph.models.epidemic;

import io.tickgraph.api.CaseDefinition;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;

/** Derives from a disease which entries into a state begin an infection. */
final class Cases {
    private Cases() {}

    /** Up to scenario version 3, the definition covers all stages. */
    static CaseDefinition defineCases(Stage stage) {
        var infectedStates = new LinkedHashSet<String>();
        var progressions = new LinkedHashSet<CaseDefinition.Progression>();
        for (Stage ancestor : stage.hasFourthVersion() ? List.of(stage) : stage.listLineage()) {
            List<String> states = ancestor.disease().states();
            BitSet infected = findInfectedStates(ancestor.disease());
            infected.stream().mapToObj(states::get).forEach(infectedStates::add);
            for (Disease.Transition transition : ancestor.disease().transitions()) {
                if (infected.get(transition.from()) && infected.get(transition.to())) {
                    progressions.add(
                            new CaseDefinition.Progression(states.get(transition.from()), states.get(transition.to())));
                }
            }
        }
        return new CaseDefinition(List.copyOf(infectedStates), List.copyOf(progressions));
    }

    /**
     * Returns the targets of transmissions, the contact states, and the states from which timed transitions lead to a
     * contact state without passing through the initial state or a susceptible one.
     */
    static BitSet findInfectedStates(Disease disease) {
        var uninfected = new BitSet();
        uninfected.set(disease.initialState());
        disease.transmissions().forEach(transmission -> uninfected.or(transmission.from()));
        var predecessors = new StateGraph();
        disease.transitions().reversed().stream()
                .filter(transition -> !uninfected.get(transition.from()))
                .forEach(transition -> predecessors.addChange(transition.to(), transition.from()));
        BitSet infected = predecessors.findReachable(
                disease.transmissions().stream().flatMapToInt(transmission -> transmission.contact().stream()));
        disease.transmissions().forEach(transmission -> infected.set(transmission.to()));
        return infected;
    }

    /** Returns the states that can be infected and are not infected. */
    static BitSet findSusceptibleStates(Disease disease) {
        var states = new BitSet();
        disease.transmissions().forEach(transmission -> states.or(transmission.from()));
        states.andNot(findInfectedStates(disease));
        return states;
    }

    /**
     * Returns the uninfected states to which timed transitions lead from an infection, up to the first susceptible one,
     * without the initial state.
     */
    static BitSet findRecoveredStates(Disease disease) {
        BitSet infected = findInfectedStates(disease);
        BitSet susceptible = findSusceptibleStates(disease);
        var successors = new StateGraph();
        disease.transitions().stream()
                .filter(transition -> !susceptible.get(transition.from()))
                .forEach(transition -> successors.addChange(transition.from(), transition.to()));
        BitSet states = successors.findReachable(infected.stream());
        states.andNot(infected);
        states.clear(disease.initialState());
        return states;
    }
}
