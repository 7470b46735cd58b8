package io.tickgraph.models.epidemic;

import io.tickgraph.api.RowTable;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import org.jspecify.annotations.Nullable;

/**
 * The tick of one person, up to the sending of the signals that transmit. An update without a signal, a due transition or an active event changes nothing, so the
 * result does not depend on which other causes wake a person.
 */
record PersonUpdates(
        int initialState,
        PersonFields fields,
        Progression progression,
        Recipients recipients,
        SenderPayloads payloads,
        ScheduledEvents events,
        CaseResponse caseResponse,
        Counting counting,
        @Nullable RowTable transitions,
        @Nullable Activations activations,
        @Nullable Demography demography,
        FilterValues filterValues,
        @Nullable InheritedFields inheritedFields) {

    /** Executes tick 0, and returns the states after it. */
    long[] initializePeople(VertexBlock block) {
        Columns.visitVertices(block, this::checkScenario);
        long[] states = Columns.createConstant(block, initialState);
        block.writeLongs(fields.state(), states);
        if (demography != null) {
            Columns.visitVertices(block, demography::initializePerson);
        }
        recipients.checkSusceptibility(block);
        payloads.checkInfectivity(block);
        counting.countInitialStates(block, states);
        if (activations != null) {
            activations.writeRows(block);
        }
        long[] changes = Columns.createConstant(block, StateChange.NONE);
        long[] infectorIds = block.createColumn();
        events.seeding().applySeeds(block, states, changes, infectorIds);
        events.applyVaccinations(block, states, changes);
        VertexBlock unchanged = StateChange.selectUnchanged(block, changes);
        progression.scheduleFirstExits(unchanged, unchanged.gatherColumn(states));
        VertexBlock changed = applyChanges(block, states, changes, infectorIds);
        respondToChanges(changed, changed.gatherColumn(states), changed.gatherColumn(changes));
        return states;
    }

    /**
     * Completes a later tick, and updates {@code states} and {@code changes}.
     *
     * @param changes those of {@link Progression#findDueStates}, or the infections that replace them
     * @param infectorIds the {@code contact_pid} of each infection
     */
    void updatePeople(VertexBlock block, long[] states, long[] changes, long[] infectorIds) {
        events.seeding().applySeeds(block, states, changes, infectorIds);
        if (demography != null) {
            demography.anticipateDeaths(block, states, changes);
        }
        events.applyVaccinations(block, states, changes);
        // Infection has read the isolation of the previous tick, so it may be extended only now.
        if (caseResponse.usesTracing()) {
            caseResponse.receiveTracing(demography == null ? block : demography.selectLiving(block, states, changes));
        }
        if (demography != null) {
            demography.applyDueEvents(block, states, changes);
        }
        applyChanges(block, states, changes, infectorIds);
        respondToChanges(block, states, changes);
        if (activations != null
                && block.getTick() > activations.activitiesByIndex().firstTick()) {
            activations.writeRows(block);
        }
        if (events.defersWakes()) {
            Columns.visitVertices(block, events::deferWakes);
        }
    }

    /** Converts the fields for the parameters of a fork, and returns the states. */
    long[] adaptPeople(VertexBlock block) {
        long[] states = block.readLongs(fields.state());
        Columns.visitVertices(block, this::checkScenario);
        recipients.checkSusceptibility(block);
        payloads.checkInfectivity(block);
        progression.adaptToFork(block, states);
        if (inheritedFields != null) {
            inheritedFields.adaptToFork(block, states);
        }
        for (int row = 0; row < block.getRowCount(); row++) {
            int state = (int) states[row];
            counting.countInNewGroups(block.getVertex(row), state, demography == null || !demography.isDead(state));
        }
        if (activations != null) {
            activations.writeRows(block);
        }
        return states;
    }

    private void checkScenario(Vertex person) {
        events.seeding().checkFeasibility(person);
        filterValues.checkValues(person);
    }

    /** Stores the new states in {@code states} too, and returns the rows that have a change. */
    private VertexBlock applyChanges(VertexBlock block, long[] states, long[] changes, long[] infectorIds) {
        VertexBlock changed = StateChange.selectChanged(block, changes);
        if (changed.getRowCount() == 0) {
            return changed;
        }
        long[] rowChanges = changed.gatherColumn(changes);
        long[] newStates = StateChange.getStates(changed, rowChanges);
        long[] previousStates = changed.gatherColumn(states);
        changed.writeLongs(fields.state(), newStates);
        long[] episodes = progression.episodes() == null
                ? null
                : progression.episodes().beginStays(changed, previousStates, newStates);
        if (progression.variants() != null) {
            progression.variants().handleChanges(changed, newStates, rowChanges);
        }
        progression.scheduleExits(changed, newStates, episodes);
        counting.countTransitions(changed, previousStates, newStates);
        if (transitions != null) {
            long[] contactIds = changed.gatherColumn(infectorIds);
            StateChange.clearInfectors(changed, rowChanges, contactIds);
            changed.emitRows(transitions, newStates, contactIds);
        }
        changed.scatterColumn(newStates, states);
        return changed;
    }

    private void respondToChanges(VertexBlock block, long[] states, long[] changes) {
        caseResponse.respondToCases(block, states, changes);
        if (demography != null) {
            demography.handleDeaths(block, states, changes);
        }
    }
}
