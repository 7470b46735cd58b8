package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.VertexBlock;
import org.jspecify.annotations.Nullable;

/**
 * What a signal means to its recipient, under either method.
 *
 * @param protection null if the field is 0 for everyone
 */
record Recipients(
        TransmissionTable table,
        long[] susceptibleFlags,
        InfectionTrial trial,
        @Nullable Field protection,
        @Nullable Variants variants,
        RandomStream outcomeStream) {
    static Recipients declareRecipients(Configuration configuration, @Nullable Variants variants) {
        Stage stage = configuration.stage();
        var table = TransmissionTable.buildTable(stage.model(), stage.disease(), stage.layers());
        boolean usesProtection = stage.listLineage().stream()
                .flatMap(ancestor -> InterventionEntry.listEntries(ancestor, "vaccination").stream())
                .anyMatch(entry -> Dose.parseProtection(entry.table()) > 0);
        return new Recipients(
                table,
                Columns.tabulateFlags(stage.disease().states().size(), table::isSusceptible),
                InfectionTrial.declareTrial(configuration),
                usesProtection ? configuration.fields().protection() : null,
                variants,
                configuration.declarations().declareStream("outcome"));
    }

    /** Fails for a susceptibility above its declared bound, which could otherwise lose infections unnoticed. */
    void checkSusceptibility(VertexBlock block) {
        trial.susceptibility().readValues(block);
    }

    /** Returns the rate of each signal without the recipient's susceptibility. {@code states} is a column of the recipients. */
    double[] computeRates(ReceivedSignals signals, long[] states, Restrictions restrictions) {
        double[] rates = new double[signals.getCount()];
        for (int position = 0; position < rates.length; position++) {
            rates[position] = getOutcomes(signals, states, position).totalRate()
                    * Exposure.getStrength(signals.getWord(position));
        }
        if (variants != null) {
            variants.applyImmunity(signals, rates);
        }
        signals.applyRestrictions(restrictions, false, rates);
        return rates;
    }

    double[] computeSusceptibilities(VertexBlock block) {
        double[] values = trial.susceptibility().readValues(block);
        if (protection != null) {
            long[] protections = block.readLongs(protection);
            for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
                values[row] *= 1 - (double) protections[row] / PersonFields.FULL_PROTECTION;
            }
        }
        return values;
    }

    TransmissionTable.Outcomes getOutcomes(ReceivedSignals signals, long[] states, int position) {
        return table.outcomes()[(int) states[signals.getRow(position)]][Exposure.getIndex(signals.getWord(position))];
    }

    /** Returns the {@link StateChange} of an infection by the signal at {@code position}. */
    long encodeInfection(ReceivedSignals signals, long[] states, int position) {
        int state = getOutcomes(signals, states, position)
                .selectState(signals.recipients(), signals.getRow(position), outcomeStream);
        return StateChange.encodeInfection(
                variants == null ? state : StateChange.encodeVariant(state, signals.getVariant(position)));
    }

    /** Replaces each element of {@code masks}, by position, that is all ones with {@link #encodeInfection}. The others are 0. */
    void encodeInfections(ReceivedSignals signals, long[] states, long[] masks) {
        for (int position = 0; position < signals.getCount(); position++) {
            // The first condition is predictable. A contact class may have no outcome in a state.
            if (getOutcomes(signals, states, position).states().length == 1 || masks[position] != 0) {
                masks[position] &= encodeInfection(signals, states, position);
            }
        }
    }

    /** Returns the new state of an infected person in the susceptible {@code state}, if all signals lead to the same. */
    int findUniformTarget(int state) {
        return table.outcomes()[state][0].states()[0];
    }
}
