package io.tickgraph.models.epidemic;

import org.jspecify.annotations.Nullable;
import java.util.Arrays;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Vertex;

/**
 * Schedules timed transitions. Branch and dwell time are drawn when a person enters a state.
 *
 * @param firstTargets by state, the target of its first transition; with {@code firstDwells}, it spares a state without
 *     branches three dependent loads
 */
record Progression(
        PersonFields fields, Branches[] branchesByState, boolean hasBranches, int[] firstTargets, @Nullable DwellDistribution[] firstDwells, RandomStream branchStream, RandomStream dwellStream) {
    static Progression declareProgression(ModelBuilder builder, Disease disease, PersonFields fields) {
        Branches[] branches = Branches.groupByState(disease);
        int[] firstTargets = new int[branches.length];
        var firstDwells = new DwellDistribution[branches.length];
        for (Disease.Transition transition : disease.transitions().reversed()) {
            firstTargets[transition.from()] = transition.to();
            firstDwells[transition.from()] = transition.dwell();
        }
        return new Progression(
                fields,
                branches, Arrays.stream(branches).anyMatch(state -> state.transitions().length > 1), firstTargets, firstDwells,
                builder.addRandomStream("branch"),
                builder.addRandomStream("dwell"));
    }

    void scheduleExit(Vertex person, int previousState, int state) {
        DwellDistribution dwell = firstDwells[state];
        if (isBranching(state)) {
            int branch = branchesByState[state].selectBranch(person, person.drawDouble(branchStream));
            person.setLong(fields.branch(), branch);
            dwell = branchesByState[state].transitions()[branch].dwell();
        } else if (isBranching(previousState)) {
            // Otherwise the field is already 0, so a disease without branches never accesses it.
            person.setLong(fields.branch(), 0);
        }
        int exitTick = 0;
        if (dwell != null) {
            int dwellTicks = dwell.sampleTicks(person.drawLong(dwellStream));
            exitTick = PersonFields.addTicks(person.getTick(), dwellTicks);
        }
        person.setTimer(fields.exitTick(), exitTick);
    }

    /** Returns the target of the transition that is due in this tick, or {@link StateChange#NONE}. */
    int findDueState(Vertex person, int state) {
        if (person.getTimer(fields.exitTick()) != person.getTick()) {
            return StateChange.NONE;
        }
        return isBranching(state) ? branchesByState[state].transitions()[person.getInt(fields.branch())].to() : firstTargets[state];
    }

    /** Draws a new exit if the fork removed the scheduled branch or gave a terminal state a transition. */
    void adaptToFork(Vertex person, int state) {
        if (person.getTimer(fields.exitTick()) == 0
                || person.getInt(fields.branch()) >= branchesByState[state].transitions().length) {
            person.setLong(fields.branch(), 0);
            scheduleExit(person, state, state);
        }
    }

    private boolean isBranching(int state) {
        return hasBranches && branchesByState[state].transitions().length > 1;
    }
}
