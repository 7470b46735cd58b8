package io.tickgraph.models.epidemic;

import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Vertex;
import org.jspecify.annotations.Nullable;

/** Schedules timed transitions. Branch and dwell time are drawn when a person enters a state. */
record Progression(
        PersonFields fields,
        Branches[] branchesByState,
        RandomStream branchStream,
        RandomStream dwellStream,
        @Nullable Variants variants) {
    static Progression declareProgression(
            ModelBuilder builder, Disease disease, PersonFields fields, @Nullable Variants variants) {
        return new Progression(
                fields,
                Branches.groupByState(disease),
                builder.addRandomStream("branch"),
                builder.addRandomStream("dwell"),
                variants);
    }

    void scheduleExit(Vertex person, int previousState, int state) {
        Branches branches = branchesByState[state];
        int branch = 0;
        if (isBranching(state)) {
            branch = branches.selectBranch(
                    person,
                    person.drawDouble(branchStream),
                    variants == null ? 1 : variants.computeSeverity(person, state));
            person.setLong(fields.branch(), branch);
        } else if (isBranching(previousState)) {
            // Otherwise the field is already 0, so a disease without branches never accesses it.
            person.setLong(fields.branch(), 0);
        }
        int exitTick = 0;
        if (branches.transitions().length > 0) {
            int dwellTicks = branches.transitions()[branch].dwell().sampleTicks(person, person.drawLong(dwellStream));
            exitTick = PersonFields.addTicks(person.getTick(), dwellTicks);
        }
        person.setTimer(fields.exitTick(), exitTick);
    }

    /** Returns the target of the transition that is due in this tick, or {@link StateChange#NONE}. */
    int findDueState(Vertex person, int state) {
        if (person.getTimer(fields.exitTick()) != person.getTick()) {
            return StateChange.NONE;
        }
        return branchesByState[state].transitions()[isBranching(state) ? person.getInt(fields.branch()) : 0].to();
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
        return branchesByState[state].transitions().length > 1;
    }
}
