package io.tickgraph.models.epidemic;

import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Vertex;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of transmission. If all signals are equivalent, they have the type {@code counted}, without
 * payload; otherwise {@code detailed}. {@link Infection} gives the same result for both.
 */
record Contagion(
        TransmissionTable table,
        BySendingTick<Restrictions> restrictions,
        SignalType counted,
        BySendingTick<SignalType> detailed,
        boolean sendsDetailed,
        PersonFactor infectivity,
        @Nullable Variants variants) {
    /** The result holds for all ticks, since a fork needs individual signals to apply new parameters to them. */
    static boolean needsDetailed(Stage stage, GraphSchema graph, TransmissionTable table, Restrictions restrictions) {
        return stage.model().get("outputs").get("transitions").asBooleanOr(false)
                || table.classCount() > 1
                || table.dependsOnLayer()
                || !ContactStrength.parseStrength(stage, graph).isUniform()
                || restrictions.readsLayer();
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

    /** Derives all wake flags and broadcasts again, for the parameters of a fork. */
    void resetSignals(Vertex person, int state) {
        resetType(person, state, counted);
        resetType(person, state, detailed.current());
        resetType(person, state, detailed.getRules(person.getTick() - 1));
        updateSignals(person, state, state);
    }

    private void resetType(Vertex person, int state, SignalType type) {
        person.setWakeOnSignal(type, table.isSusceptible(state));
        person.stopBroadcast(type);
    }

    private SignalType getSentType() {
        return sendsDetailed ? detailed.current() : counted;
    }

    private void startSending(Vertex person, int state) {
        if (!sendsDetailed) {
            person.startBroadcast(counted);
            return;
        }
        int membershipMask = restrictions.current().computeMembership(person, person.getTick(), ~0);
        long payload = Exposure.encodePayload(state, membershipMask);
        if (restrictions.current().format().isExtended()) {
            int variant = variants == null ? 0 : variants.getVariant(person);
            payload |= ExposureFormat.encodeSource(
                    variant,
                    infectivity.getValue(person) * (variants == null ? 1 : variants.getTransmissibility(variant)));
        }
        restrictions.current().format().sendPayload(person, detailed.current(), payload, true);
        if ((membershipMask & Restrictions.ISOLATION_BIT) != 0) {
            person.stayActive(); // The payload changes when the isolation ends.
        }
    }
}
