package io.tickgraph.models.epidemic;

import io.tickgraph.api.Column;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.VertexBlock;

/** The receiving side of the per-tick method. One draw against the summed hazard decides whether a person is infected. */
record Infection(
        Contagion contagion,
        boolean distinguishesSignals,
        Recipients recipients,
        RandomStream infectorStream,
        BySendingTick<CountedSignals> countedSignals) {
    static Infection declareInfection(
            ModelBuilder builder, Stage stage, Contagion contagion, Recipients recipients, ExposureFunction function) {
        return new Infection(
                contagion,
                Contagion.distinguishesSignals(stage, builder.getGraph(), contagion.table()),
                recipients,
                builder.addRandomStream("infector"),
                CountedSignals.declareRules(builder, stage, contagion, function.computeCountedInfectivity()));
    }

    /**
     * Replaces the {@code changes} of the people whom the signals of the previous tick infect.
     *
     * @return a column with the {@code contact_pid} of those people
     */
    long[] drawInfections(VertexBlock block, long[] states, long[] changes) {
        VertexBlock susceptible = Columns.selectFlagged(block, contagion.susceptibleFlags(), states);
        if (susceptible.getRowCount() == 0) {
            return block.createColumn();
        }
        long[] infectorIds = Columns.createConstant(block, Column.NULL);
        long[] rowStates = susceptible.gatherColumn(states);
        long[] rowChanges = susceptible.gatherColumn(changes);
        // The parent of a fork may have sent the other type.
        boolean startsFork = block.getTick() == countedSignals.firstTick();
        if (contagion.sendsDetailed()
                && !distinguishesSignals
                && !startsFork
                && contagion.restrictions().current().wasIdle(susceptible.getVertex(0))) {
            // All signals are equal, and an engine may know their number without evaluating them.
            drawFromCounted(susceptible, contagion.detailed().current(), rowStates, rowChanges);
        } else if (contagion.sendsDetailed() || startsFork) {
            long[] rowInfectorIds = susceptible.gatherColumn(infectorIds);
            drawFromDetailed(susceptible, rowStates, rowChanges, rowInfectorIds);
            susceptible.scatterColumn(rowInfectorIds, infectorIds);
        }
        if (!contagion.sendsDetailed() || startsFork) {
            drawFromCounted(susceptible, contagion.counted(), rowStates, rowChanges);
        }
        susceptible.scatterColumn(rowChanges, changes);
        return infectorIds;
    }

    private void drawFromCounted(VertexBlock block, SignalType type, long[] blockStates, long[] blockChanges) {
        CountedSignals signals = countedSignals.getRules(block.getTick() - 1);
        if (signals.contactClass() == TransmissionTable.NO_CLASS) {
            return;
        }
        long[] blockCounts = block.countSignals(type);
        VertexBlock exposed = block.selectRows(blockCounts);
        long[] signalCounts = exposed.gatherColumn(blockCounts);
        long[] states = exposed.gatherColumn(blockStates);
        long[] changes = exposed.gatherColumn(blockChanges);
        double[] multipliers = recipients.computeSusceptibilities(exposed);
        if (recipients.variants() != null) {
            recipients.variants().applyImmunity(exposed, multipliers);
        }
        long[] draws = exposed.drawLongs(recipients.trial().stream());
        TransmissionTable.Outcomes[][] outcomesByState = contagion.table().outcomes();
        int rowCount = exposed.getRowCount();
        for (int row = 0; row < rowCount; ) {
            long state = states[row];
            double multiplier = multipliers[row];
            TransmissionTable.Outcomes outcomes = outcomesByState[(int) state][signals.contactClass()];
            long unitHazard =
                    recipients.trial().computeHazard(outcomes, outcomes.totalRate() * signals.strength(), multiplier);
            // Consecutive rows usually have the same unitHazard.
            do {
                if (Hazard.causesEvent(Hazard.multiplySaturating(unitHazard, signalCounts[row]), draws[row])) {
                    changes[row] =
                            StateChange.encodeInfection(outcomes.selectState(exposed, row, recipients.outcomeStream()));
                }
            } while (++row < rowCount && states[row] == state && multipliers[row] == multiplier);
        }
        exposed.scatterColumn(changes, blockChanges);
    }

    private void drawFromDetailed(VertexBlock block, long[] blockStates, long[] blockChanges, long[] blockInfectorIds) {
        int sendingTick = block.getTick() - 1;
        var signals = ReceivedSignals.readSignals(block, contagion.detailed().getRules(sendingTick));
        VertexBlock exposed = signals.recipients();
        if (exposed.getRowCount() == 0) {
            return;
        }
        long[] states = exposed.gatherColumn(blockStates);
        double[] rates = recipients.computeRates(
                signals, states, contagion.restrictions().getRules(sendingTick));
        long[] infections = drawEvents(signals, states, rates);
        long[] changes = exposed.gatherColumn(blockChanges);
        long[] infectorIds = exposed.gatherColumn(blockInfectorIds);
        long[] draws = exposed.drawLongs(infectorStream);
        for (int row = 0, rowCount = exposed.getRowCount(); row < rowCount; row++) {
            if (infections[row] != 0) {
                int position = selectInfector(rates, signals.getStart(row), signals.getStart(row + 1), draws[row]);
                changes[row] = recipients.encodeInfection(signals, states, position);
                infectorIds[row] = signals.getSourceId(position);
            }
        }
        exposed.scatterColumn(changes, blockChanges);
        exposed.scatterColumn(infectorIds, blockInfectorIds);
    }

    /** Returns 1 for each recipient who is infected, and 0 for the others. */
    private long[] drawEvents(ReceivedSignals signals, long[] states, double[] rates) {
        VertexBlock exposed = signals.recipients();
        double[] multipliers = recipients.computeSusceptibilities(exposed);
        long[] hazards = exposed.createColumn();
        for (int position = 0; position < rates.length; position++) {
            int row = signals.getRow(position);
            long hazard = recipients
                    .trial()
                    .computeHazard(
                            recipients.getOutcomes(signals, states, position), rates[position], multipliers[row]);
            hazards[row] = Hazard.addSaturating(hazards[row], hazard);
        }
        long[] draws = exposed.drawLongs(recipients.trial().stream());
        for (int row = 0, rowCount = exposed.getRowCount(); row < rowCount; row++) {
            draws[row] = Hazard.causesEvent(hazards[row], draws[row]) ? 1 : 0;
        }
        return draws;
    }

    /** Draws a position in {@code start..end-1} in proportion to its rate. */
    private static int selectInfector(double[] rates, int start, int end, long draw) {
        // Signals are in canonical order, so this floating-point sum is reproducible.
        double totalRate = 0;
        for (int position = start; position < end; position++) {
            totalRate += rates[position];
        }
        double target = RandomStream.toUnitInterval(draw) * totalRate;
        int position = start - 1;
        for (double cumulative = 0; target >= cumulative && cumulative < totalRate; ) {
            cumulative += rates[++position];
        }
        return position;
    }
}
