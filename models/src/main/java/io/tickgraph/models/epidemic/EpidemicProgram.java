package io.tickgraph.models.epidemic;

import io.tickgraph.api.RowTable;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import org.jspecify.annotations.Nullable;

/**
 * The tick of one person. An update without a signal, a due transition or an active event changes nothing, so the
 * result does not depend on which other causes wake a person.
 */
record EpidemicProgram(
        int initialState,
        PersonFields fields,
        Progression progression,
        Infection infection,
        ScheduledEvents events,
        CaseResponse caseResponse,
        Counting counting,
        @Nullable RowTable transitions,
        @Nullable Activations activations,
        @Nullable Demography demography,
        FilterValues filterValues)
        implements VertexProgram {
    @Override
    public void initialize(Vertex person) {
        events.seeding().checkFeasibility(person);
        filterValues.checkValues(person);
        person.setLong(fields.state(), initialState);
        if (demography != null) {
            demography.initializePerson(person);
        }
        infection.checkSusceptibility(person);
        counting.countInitialState(person, initialState);
        if (activations != null) {
            activations.writeRows(person);
        }
        infection.contagion().initializeSignals(person, initialState);
        long change = events.applyEvents(person, initialState, StateChange.NONE);
        if (change != StateChange.NONE) {
            applyChange(person, initialState, change);
        } else {
            progression.scheduleExit(person, initialState, initialState);
            infection.contagion().updateSignals(person, initialState, initialState);
        }
    }

    @Override
    public void update(Vertex person) {
        int state = (int) person.getLong(fields.state());
        long change = infection.drawInfection(person, state);
        if (change == StateChange.NONE) {
            change = progression.findDueState(person, state);
        }
        if (events.occursAfterTickZero()) {
            change = events.applyEvents(person, state, change);
        }
        // Infection has read the isolation of the previous tick, so it may be extended only now.
        if (caseResponse.usesTracing() && isAlive(state)) {
            caseResponse.receiveTracing(person);
        }
        if (demography != null) {
            change = demography.applyDueEvent(person, state, change);
        }

        if (change != StateChange.NONE) {
            applyChange(person, state, change);
        } else {
            caseResponse.respondToCase(person, state, false);
            if (caseResponse.usesIsolation() || demography != null) {
                infection.contagion().updateSignals(person, state, state);
            }
        }
        if (activations != null
                && person.getTick() > activations.activitiesByIndex().firstTick()) {
            activations.writeRows(person);
        }
        if (events.defersWakes()) {
            events.deferWakes(person);
        }
    }

    @Override
    public void adaptToFork(Vertex person) {
        int state = person.getInt(fields.state());
        events.seeding().checkFeasibility(person);
        filterValues.checkValues(person);
        infection.checkSusceptibility(person);
        progression.adaptToFork(person, state);
        infection.contagion().resetSignals(person, state);
        counting.countInNewGroups(person, state, isAlive(state));
        if (activations != null) {
            activations.writeRows(person);
        }
    }

    private boolean isAlive(int state) {
        return demography == null || !demography.isDead(state);
    }

    private void applyChange(Vertex person, int previousState, long change) {
        int state = StateChange.getState(change);
        person.setLong(fields.state(), state);
        if (progression.variants() != null) {
            progression.variants().handleChange(person, change);
        }
        progression.scheduleExit(person, previousState, state);
        counting.countTransition(person, previousState, state);

        if (transitions != null) {
            person.emitRow(transitions, state, infection.getInfectorId(person, change));
        }
        caseResponse.respondToCase(person, state, true);
        if (demography != null && demography.isDead(state)) {
            demography.handleDeath(person);
        }
        infection.contagion().updateSignals(person, previousState, state);
    }
}
