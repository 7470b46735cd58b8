package io.tickgraph.models.epidemic;

import io.tickgraph.api.BlockSignals;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexView;
import java.util.Arrays;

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

    /** Returns one signal per row of {@code recipients}, from columns. */
    static ReceivedSignals wrapColumns(VertexBlock recipients, long[] sourceIds, long[][] words) {
        int[] starts = new int[recipients.getRowCount() + 1];
        for (int row = 0; row < starts.length; row++) {
            starts[row] = row;
        }
        return new ReceivedSignals(
                recipients,
                new BlockSignals(starts, sourceIds, words),
                starts,
                Arrays.copyOf(starts, recipients.getRowCount()));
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
        if (rows.length == 0) {
            return; // A type that nobody sends may lack the second word.
        }
        int candidateMask = 0;
        for (int position = 0; position < rows.length; position++) {
            candidateMask |= Exposure.getMask(getWord(position));
        }
        double[] factors = restrictions.format().isExtended() ? computeExtendedFactors(restrictions, isTracing) : null;
        if (candidateMask == 0 && factors == null) {
            return;
        }
        long[] memberships = restrictions.computeMemberships(recipients, recipients.getTick() - 1, candidateMask);
        double[] products = factors == null ? createOnes() : factors;
        long[] words = signals.words()[0];
        for (int bits = candidateMask & ~(-1 << restrictions.byMembershipBit().length); bits != 0; bits &= bits - 1) {
            int bit = Integer.numberOfTrailingZeros(bits);
            // A branch on the membership could not be predicted.
            double[] multipliers = {1, restrictions.byMembershipBit()[bit].factor()};
            for (int position = 0; position < rows.length; position++) {
                products[position] *= multipliers[(int) ((memberships[rows[position]] & words[position]) >>> bit) & 1];
            }
        }
        for (int position = 0; position < rows.length; position++) {
            values[position] *= products[position];
        }
    }

    private double[] computeExtendedFactors(Restrictions restrictions, boolean isTracing) {
        int sendingTick = recipients.getTick() - 1;
        double[] factors = createOnes();
        Schedules schedules = restrictions.schedules();
        Schedules.Factors scheduled = schedules == null ? null : schedules.getFactors(sendingTick, isTracing);
        if (scheduled != null && scheduled.personal().length > 0) {
            for (int position = 0; position < rows.length; position++) {
                factors[position] = scheduled.computeRecipientFactor(
                        recipients.getVertex(rows[position]), ExposureFormat.getLayer(signals.words()[1][position]));
            }
        }
        for (Restriction closure : restrictions.recipientClosures().getValue(sendingTick)) {
            applyClosure(closure, restrictions.format(), factors);
        }
        return factors;
    }

    private void applyClosure(Restriction closure, ExposureFormat format, double[] factors) {
        long[] recipientFlags = closure.flagAffected(recipients);
        long[] words = signals.words()[1];
        double[] layerFactors = closure.layerFactors();
        // Consecutive senders mostly have one profile, and differ only by their compliance.
        boolean dependsOnId = closure.members().complianceStream() != null;
        long lastProfile = -1;
        int senderFlag = 0;
        for (int position = 0; position < rows.length; position++) {
            long profile = ExposureFormat.getProfile(words[position]);
            if (profile != lastProfile || dependsOnId) {
                VertexView sender = new SenderProfile.Sender(format.profile(), getSourceId(position), profile);
                senderFlag = closure.affectedPerson(recipients.getVertex(rows[position]), sender) ? 1 : 0;
                lastProfile = profile;
            }
            int memberFlag = senderFlag | (int) recipientFlags[rows[position]];
            factors[position] *= layerFactors[2 * ExposureFormat.getLayer(words[position]) + 1 - memberFlag];
        }
    }

    private double[] createOnes() {
        double[] ones = new double[rows.length];
        Arrays.fill(ones, 1);
        return ones;
    }
}
