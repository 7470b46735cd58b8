package io.tickgraph.models.epidemic;

import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Vertex;

/**
 * The sending side of transmission.
 *
 * <p>If all signals are equivalent, they have the type {@code counted}, without payload; otherwise {@code detailed}.
 * {@link Infection} gives the same result for both. Both are always declared, because a fork may use the other type
 * and still receives the last signals of its parent.
 */
record Contagion(
        TransmissionTable table,
        BySendingTick<Restrictions> restrictions,
        SignalType counted,
        SignalType detailed,
        boolean sendsDetailed) {
    static Contagion declareContagion(
            Configuration configuration, BySendingTick<Restrictions> restrictions, InfectionTrial trial) {
        ModelBuilder builder = configuration.builder();
        var table = TransmissionTable.buildTable(
                builder.getParameters(),
                configuration.stage().disease(),
                configuration.stage().layers());
        var function = ExposureFunction.parseFunction(configuration, table, restrictions);
        return new Contagion(
                table,
                restrictions,
                builder.addSignalType("contact", 0)
                        .deliverToWakingOnly()
                        .wakeWithProbability(trial.stream(), trial.computeHazardBound(table, 0))
                        .buildCombined(),
                builder.addSignalType("exposure", Exposure.PAYLOAD_BYTES)
                        .withEdgeFunction(function, HazardBound.computeBound(function, table, trial))
                        .deliverToWakingOnly()
                        .wakeWithProbability(trial.stream(), 1)
                        .buildUncombined(1),
                table.classCount() > 1
                        || table.dependsOnLayer()
                        || !function.strength().isUniform()
                        || restrictions.current().all().length > 0
                        || configuration.outputs().transitions() != null);
    }

    /** Updates the wake flag and the repeating broadcast after a change of state or isolation. */
    void updateSignals(Vertex person, int previousState, int state) {
        if (table.isSusceptible(state) != table.isSusceptible(previousState)) {
            person.setWakeOnSignal(getSentType(), table.isSusceptible(state));
        }
        if (table.isContagious(state)) {
            startSending(person, state);
        } else if (table.isContagious(previousState)) {
            person.stopBroadcast(getSentType());
        }
    }

    /** Sets the wake flag for the initial state. */
    void initializeSignals(Vertex person, int initialState) {
        person.setWakeOnSignal(getSentType(), table.isSusceptible(initialState));
    }

    void adaptToFork(Vertex person, int state) {
        person.setWakeOnSignal(counted, table.isSusceptible(state));
        person.setWakeOnSignal(detailed, table.isSusceptible(state));
        person.stopBroadcast(counted);
        person.stopBroadcast(detailed);
        updateSignals(person, state, state);
    }

    private SignalType getSentType() {
        return sendsDetailed ? detailed : counted;
    }

    private void startSending(Vertex person, int state) {
        if (!sendsDetailed) {
            person.startBroadcast(counted);
            return;
        }
        int membershipMask = restrictions.current().computeMembership(person, person.getTick(), ~0);
        person.startBroadcast(detailed, Exposure.encodePayload(state, membershipMask));
        if ((membershipMask & Restrictions.ISOLATION_BIT) != 0) {
            person.stayActive(); // The payload changes when the isolation ends.
        }
    }
}
