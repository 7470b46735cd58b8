package io.tickgraph.models.epidemic;

import static io.tickgraph.api.event.EventProgram.THRESHOLD_INDEX;
import static io.tickgraph.api.event.EventProgram.UNIFORM_INFECTION;

import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.event.AttemptOutcomes;
import io.tickgraph.api.event.AttemptThresholds;

/**
 * The receiving side of the event method. In a fork's first tick, the attempts in transit were chosen under the parent's
 * bound, so they meet the parent's transmissions and susceptibility.
 */
record AttemptReceiver(
        PersonFields fields,
        BySendingTick<Recipients> recipients,
        BySendingTick<Restrictions> restrictions,
        AttemptTypes types) {

    /** Reads the signals of {@code block}, and fills the columns of {@link io.tickgraph.api.event.EventProgram#updateWithoutSending}. */
    void findInfections(VertexBlock block, long[] infections, long[] infectorIds) {
        long[] uniformCounts = block.countSignals(types.uniform());
        for (int row = 0; row < block.getRowCount(); row++) {
            infections[row] = uniformCounts[row] > 0 ? UNIFORM_INFECTION : 0;
        }
        VertexBlock susceptible = Columns.selectFlagged(
                block, recipients.getRules(block.getTick() - 1).susceptibleFlags(), block.readLongs(fields.state()));
        var signals = ReceivedSignals.readSignals(susceptible, types.detailed());
        VertexBlock exposed = signals.recipients();
        if (exposed.getRowCount() == 0) {
            return;
        }
        long[] rowInfections = susceptible.gatherColumn(infections);
        long[] rowInfectorIds = susceptible.gatherColumn(infectorIds);
        long[] exposedInfections = exposed.gatherColumn(rowInfections);
        long[] exposedInfectorIds = exposed.gatherColumn(rowInfectorIds);
        selectInfectors(signals, exposedInfections, exposedInfectorIds);
        exposed.scatterColumn(exposedInfections, rowInfections);
        exposed.scatterColumn(exposedInfectorIds, rowInfectorIds);
        susceptible.scatterColumn(rowInfections, infections);
        susceptible.scatterColumn(rowInfectorIds, infectorIds);
    }

    /** The recipients of {@code signals} are susceptible. */
    AttemptOutcomes decideAttempts(ReceivedSignals signals) {
        VertexBlock exposed = signals.recipients();
        Recipients rules = recipients.getRules(exposed.getTick() - 1);
        long[] states = exposed.readLongs(fields.state());
        double[] rates = rules.computeRates(signals, states, restrictions.getRules(exposed.getTick() - 1));
        double[] multipliers = rules.computeSusceptibilities(exposed);
        long[] thresholds = signals.signals().words()[THRESHOLD_INDEX];
        long[] infections = new long[rates.length];
        for (int position = 0; position < rates.length; position++) {
            double hazard = rules.trial()
                    .computeRate(
                            rules.getOutcomes(signals, states, position),
                            rates[position],
                            multipliers[signals.getRow(position)]);
            infections[position] = AttemptThresholds.maskBelow(thresholds[position], hazard);
        }
        rules.encodeInfections(signals, states, infections);
        return new AttemptOutcomes(infections, rates);
    }

    /** Replaces the {@code changes} of the rows that have one of {@code infections}. */
    void applyInfections(VertexBlock block, long[] states, long[] infections, long[] changes) {
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            changes[row] ^=
                    (changes[row] ^ infections[row]) & ((UNIFORM_INFECTION - infections[row]) >> (Long.SIZE - 1));
        }
        VertexBlock reached = block.selectRows(Columns.flagEqual(block, infections, UNIFORM_INFECTION));
        Recipients rules = recipients.getRules(block.getTick() - 1);
        long[] rowStates = reached.gatherColumn(states);
        long[] rowChanges = reached.gatherColumn(changes);
        for (int row = 0; row < reached.getRowCount(); row++) {
            if (rules.table().isSusceptible((int) rowStates[row])) {
                rowChanges[row] = StateChange.encodeInfection(rules.findUniformTarget((int) rowStates[row]));
            }
        }
        reached.scatterColumn(rowChanges, changes);
    }

    private void selectInfectors(ReceivedSignals signals, long[] infections, long[] infectorIds) {
        AttemptOutcomes outcomes = decideAttempts(signals);
        long[] thresholds = signals.signals().words()[THRESHOLD_INDEX];
        long[] sourceIds = signals.signals().sourceIds();
        for (int row = 0; row < signals.recipients().getRowCount(); row++) {
            int infector = -1;
            for (int position = signals.getStart(row); position < signals.getStart(row + 1); position++) {
                if (outcomes.infections()[position] != 0
                        && (infector < 0 || outcomes.precedes(position, infector, thresholds, sourceIds))) {
                    infector = position;
                }
            }
            if (infector >= 0) {
                infections[row] = outcomes.infections()[infector];
                infectorIds[row] = sourceIds[infector];
            }
        }
    }
}
