package io.tickgraph.models.epidemic;

import io.tickgraph.api.BlockSignals;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;

/**
 * The signals that a block receives of a type that is encoded as an {@link Exposure}. They are valid as long as
 * {@code signals}.
 *
 * @param recipients the rows that have a signal
 * @param starts by row of {@code recipients}, the position of its first signal; followed by the number of signals
 * @param rows by position, the row of {@code recipients}
 */
record ReceivedSignals(VertexBlock recipients, BlockSignals signals, int[] starts, int[] rows) {
    static ReceivedSignals readSignals(VertexBlock block, SignalType type) {
        BlockSignals signals = block.readSignals(type);
        int[] blockStarts = signals.starts();
        int rowCount = block.getRowCount();
        long[] signalCounts = block.createColumn();
        int[] starts = new int[rowCount + 1];
        int recipientCount = 0;
        for (int row = 0; row < rowCount; row++) {
            int signalCount = blockStarts[row + 1] - blockStarts[row];
            signalCounts[row] = signalCount;
            recipientCount += -signalCount >>> (Integer.SIZE - 1);
            starts[recipientCount] = blockStarts[row + 1];
        }
        // A loop over the signals of each row would mispredict its end.
        int[] rows = new int[starts[recipientCount]];
        for (int row = 1; row < recipientCount; row++) {
            rows[starts[row]] = 1;
        }
        for (int position = 0, row = 0; position < rows.length; position++) {
            row += rows[position];
            rows[position] = row;
        }
        return new ReceivedSignals(block.selectRows(signalCounts), signals, starts, rows);
    }

    int getCount() {
        return rows.length;
    }

    int getStart(int row) {
        return starts[row];
    }

    int getRow(int position) {
        return rows[position];
    }

    long getWord(int position) {
        return signals.words()[0][position];
    }

    long getSourceId(int position) {
        return signals.sourceIds()[position];
    }

    int getVariant(int position) {
        return signals.words().length == 1 ? 0 : ExposureFormat.getVariant(signals.words()[1][position]);
    }

    /** Multiplies {@code values}, by position, by the restrictions that {@link Restrictions#restrictSignal} left. */
    void applyRestrictions(Restrictions restrictions, boolean isTracing, double[] values) {
        int candidateMask = 0;
        for (int position = 0; position < rows.length; position++) {
            candidateMask |= Exposure.getMask(getWord(position));
        }
        boolean isExtended = restrictions.format().isExtended();
        if (candidateMask == 0 && !isExtended) {
            return;
        }
        long[] memberships = restrictions.computeMemberships(recipients, recipients.getTick() - 1, candidateMask);
        for (int position = 0; position < rows.length; position++) {
            double factor = isExtended ? computeExtendedFactor(restrictions, position, isTracing) : 1;
            for (long mask = memberships[rows[position]] & getWord(position); mask != 0; mask &= mask - 1) {
                factor *= restrictions.byMembershipBit()[Long.numberOfTrailingZeros(mask)].factor();
            }
            values[position] *= factor;
        }
    }

    private double computeExtendedFactor(Restrictions restrictions, int position, boolean isTracing) {
        Vertex recipient = recipients.getVertex(rows[position]);
        int sendingTick = recipient.getTick() - 1;
        long word = signals.words()[1][position];
        int layer = ExposureFormat.getLayer(word);
        Schedules schedules = restrictions.schedules();
        double factor = schedules == null
                ? 1
                : schedules.getFactors(sendingTick, isTracing).computeRecipientFactor(recipient, layer);
        for (Restriction closure : restrictions.recipientClosures().getValue(sendingTick)) {
            if (closure.layers()[layer]
                    && (closure.affectedPerson(recipient, recipient)
                            || closure.affectedPerson(
                                    recipient, restrictions.format().decodeSender(getSourceId(position), word)))) {
                factor *= closure.factor();
            }
        }
        return factor;
    }
}
