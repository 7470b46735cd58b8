package io.tickgraph.models.epidemic;

import io.tickgraph.api.Column;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Vertex;

/** The receiving side of transmission. One draw against the summed hazard decides whether a person is infected. */
record Infection(
        Contagion contagion,
        PersonFields fields,
        PersonFactor susceptibility,
        RandomStream infectionStream,
        RandomStream infectorStream,
        RandomStream outcomeStream,
        BySendingTick<CountedSignals> countedSignals) {
    static Infection declareInfection(
            ModelBuilder builder,
            Stage stage,
            Contagion contagion,
            PersonFields fields,
            InfectionTrial trial,
            ExposureFunction function) {
        return new Infection(
                contagion,
                fields,
                trial.susceptibility(),
                trial.stream(),
                builder.addRandomStream("infector"),
                builder.addRandomStream("outcome"),
                CountedSignals.declareRules(builder, stage, contagion, function.computeCountedInfectivity()));
    }

    /** Returns the {@link StateChange} that the signals of the previous tick cause. */
    long drawInfection(Vertex person, int state) {
        TransmissionTable.Outcomes[] outcomes = contagion.table().outcomes()[state];
        if (outcomes.length == 0) {
            return StateChange.NONE;
        }
        int signalCount = person.getSignalCount(contagion.counted());
        if (signalCount > 0) {
            CountedSignals signals = countedSignals.getRules(person.getTick() - 1);
            return signals.contactClass() == TransmissionTable.NO_CLASS
                    ? StateChange.NONE
                    : drawFromCounted(person, outcomes[signals.contactClass()], signals.strength(), signalCount);
        }
        signalCount = person.getSignalCount(getDetailedType(person));
        return signalCount > 0 ? drawFromDetailed(person, outcomes, signalCount) : StateChange.NONE;
    }

    /** Returns the {@code contact_pid} of the transition list. */
    long getInfectorId(Vertex person, long change) {
        int signalIndex = StateChange.getSignalIndex(change);
        return switch (signalIndex) {
            case StateChange.NO_SIGNAL -> -1;
            case StateChange.UNKNOWN_SIGNAL -> Column.NULL;
            default -> person.getSignalSourceId(getDetailedType(person), signalIndex);
        };
    }

    private long drawFromCounted(Vertex person, TransmissionTable.Outcomes outcomes, double strength, int signalCount) {
        double multiplier = computeSusceptibility(person)
                * (contagion.variants() == null ? 1 : contagion.variants().computeSusceptibility(person, 0));
        long unitHazard = multiplier == 1 && strength == 1
                ? outcomes.unitHazard()
                : Hazard.quantizeRate(outcomes.totalRate() * strength * multiplier);
        if (!Hazard.causesEvent(Hazard.multiplySaturating(unitHazard, signalCount), person.drawLong(infectionStream))) {
            return StateChange.NONE;
        }
        return StateChange.encodeInfection(outcomes.selectState(person, outcomeStream), StateChange.UNKNOWN_SIGNAL);
    }

    private long drawFromDetailed(Vertex person, TransmissionTable.Outcomes[] outcomes, int signalCount) {
        double multiplier = computeSusceptibility(person);
        long hazard = 0;
        // Signals are in canonical order, so this floating-point sum is reproducible.
        double totalRate = 0;
        for (int index = 0; index < signalCount; index++) {
            double rate = computeRate(person, outcomes, index);
            totalRate += rate;
            hazard = Hazard.addSaturating(hazard, Hazard.quantizeRate(rate * multiplier));
        }
        if (!Hazard.causesEvent(hazard, person.drawLong(infectionStream))) {
            return StateChange.NONE;
        }
        return selectInfector(person, outcomes, totalRate);
    }

    private long selectInfector(Vertex person, TransmissionTable.Outcomes[] outcomes, double totalRate) {
        double position = person.drawDouble(infectorStream) * totalRate;
        int index = -1;
        for (double cumulative = 0; position >= cumulative && cumulative < totalRate; ) {
            cumulative += computeRate(person, outcomes, ++index);
        }
        int contactClass = Exposure.getIndex(person.getSignalWord(getDetailedType(person), index, 0));
        int state = outcomes[contactClass].selectState(person, outcomeStream);
        return StateChange.encodeInfection(
                contagion.variants() == null ? state : StateChange.encodeVariant(state, getVariant(person, index)),
                index);
    }

    private double computeRate(Vertex person, TransmissionTable.Outcomes[] outcomes, int signalIndex) {
        long word = person.getSignalWord(getDetailedType(person), signalIndex, 0);
        double rate = outcomes[Exposure.getIndex(word)].totalRate() * Exposure.getStrength(word);
        if (contagion.variants() != null) {
            rate *= contagion.variants().computeSusceptibility(person, getVariant(person, signalIndex));
        }
        return rate
                * contagion
                        .restrictions()
                        .getRules(person.getTick() - 1)
                        .computeRecipientFactor(person, getDetailedType(person), signalIndex, word, false);
    }

    private int getVariant(Vertex person, int signalIndex) {
        SignalType type = getDetailedType(person);
        return type.wordCount() == 1 ? 0 : ExposureFormat.getVariant(person.getSignalWord(type, signalIndex, 1));
    }

    /** Fails for a susceptibility above its declared bound, which could otherwise lose infections unnoticed. */
    void checkSusceptibility(Vertex person) {
        susceptibility.getValue(person);
    }

    private double computeSusceptibility(Vertex person) {
        long protection = person.getLong(fields.protection());
        double value = susceptibility.getValue(person);
        return protection == 0 ? value : value * (1 - (double) protection / PersonFields.FULL_PROTECTION);
    }

    private SignalType getDetailedType(Vertex person) {
        return contagion.detailed().getRules(person.getTick() - 1);
    }
}
