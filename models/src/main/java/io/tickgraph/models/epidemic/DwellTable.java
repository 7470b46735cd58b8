package io.tickgraph.models.epidemic;

import io.tickgraph.api.VertexBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Samples the dwell times of all transitions, most of them with one lookup by the high bits of the random value. */
final class DwellTable {
    /** Up to 64 distributions, {@link #guide} has at most 2^14 elements and fits the first-level cache. */
    private static final int TOTAL_GUIDE_BITS = 14;

    private static final int MIN_GUIDE_BITS = 8;
    private static final int MAX_GUIDE_BITS = 12;

    private final @Nullable DwellTime[] dwellsByTransition;
    private final long[] stratifiedFlags;
    private final long[] firstDistributions;
    private final List<@Nullable DwellDistribution> distributions = new ArrayList<>();
    private final boolean hasStrata;
    private final int guideBits;

    /** The tick count by distribution and high bits: 0 for a terminal state, -1 if it requires the distribution. */
    private final short[] guide;

    /** An element of {@code dwellsByTransition} is null for a terminal state. */
    DwellTable(@Nullable DwellTime[] dwellsByTransition) {
        this.dwellsByTransition = dwellsByTransition;
        stratifiedFlags = new long[dwellsByTransition.length];
        firstDistributions = new long[dwellsByTransition.length];
        for (int transition = 0; transition < dwellsByTransition.length; transition++) {
            DwellTime dwell = dwellsByTransition[transition];
            firstDistributions[transition] = distributions.size();
            if (dwell == null) {
                distributions.add(null);
            } else {
                distributions.addAll(dwell.distributions());
                stratifiedFlags[transition] = dwell.distributions().size() - 1L;
            }
        }
        hasStrata = distributions.size() > dwellsByTransition.length;
        int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(distributions.size() - 1);
        guideBits = Math.clamp(TOTAL_GUIDE_BITS - (long) indexBits, MIN_GUIDE_BITS, MAX_GUIDE_BITS);
        guide = new short[Math.multiplyExact(distributions.size(), 1 << guideBits)];
        for (int index = 0; index < guide.length; index++) {
            DwellDistribution distribution = distributions.get(index >> guideBits);
            long lowestDraw = (long) index << (Long.SIZE - guideBits);
            int tickCount = distribution == null
                    ? 0
                    : distribution.findCommonTicks(lowestDraw, lowestDraw | (-1L >>> guideBits));
            guide[index] = (short) (tickCount > Short.MAX_VALUE ? -1 : tickCount);
        }
    }

    /** See {@link TransitionTable#sampleExitTicks}. */
    long[] sampleExitTicks(VertexBlock block, long[] transitions, long[] draws) {
        long[] indexes = hasStrata ? findDistributions(block, transitions) : transitions;
        long[] exitTicks = block.createColumn();
        sampleExitTicks(block.getTick(), indexes, draws, block.getRowCount(), exitTicks);
        return exitTicks;
    }

    boolean isStratified(int transition) {
        return stratifiedFlags[transition] != 0;
    }

    int getFirstDistribution(int transition) {
        return (int) firstDistributions[transition];
    }

    /** Like the overload, for the distributions at {@code indexes}. */
    void sampleExitTicks(int tick, long[] indexes, long[] draws, int rowCount, long[] exitTicks) {
        computeGuideIndexes(indexes, draws, rowCount, exitTicks);
        for (int row = lookUpTicks(exitTicks, 0, rowCount);
                row < rowCount;
                row = lookUpTicks(exitTicks, row + 1, rowCount)) {
            exitTicks[row] = Objects.requireNonNull(distributions.get((int) indexes[row]))
                    .sampleTicks(draws[row]);
        }
        addTick(tick, rowCount, exitTicks);
    }

    private void computeGuideIndexes(long[] indexes, long[] draws, int rowCount, long[] output) {
        for (int row = 0; row < rowCount; row++) {
            output[row] = (indexes[row] << guideBits) | (draws[row] >>> -guideBits);
        }
    }

    /** Replaces indexes of {@link #guide} with its elements. Stops at the first negative one, and returns that row. */
    private int lookUpTicks(long[] values, int firstRow, int rowCount) {
        int row = firstRow;
        for (short tickCount; row < rowCount && (tickCount = guide[(int) values[row]]) >= 0; row++) {
            values[row] = tickCount;
        }
        return row;
    }

    /** Like {@link PersonFields#addTicks} for each element that is not 0, in a form that is vectorized. */
    private static void addTick(long tick, int rowCount, long[] tickCounts) {
        for (int row = 0; row < rowCount; row++) {
            tickCounts[row] =
                    Math.min(Integer.MAX_VALUE, tick + tickCounts[row]) & (-tickCounts[row] >> (Long.SIZE - 1));
        }
    }

    private long[] findDistributions(VertexBlock block, long[] transitions) {
        long[] indexes = Columns.lookUp(block, firstDistributions, transitions);
        VertexBlock stratified = Columns.selectFlagged(block, stratifiedFlags, transitions);
        long[] rowIndexes = stratified.gatherColumn(indexes);
        long[] rowTransitions = stratified.gatherColumn(transitions);
        for (int row = 0; row < stratified.getRowCount(); row++) {
            DwellTime dwell = Objects.requireNonNull(dwellsByTransition[(int) rowTransitions[row]]);
            rowIndexes[row] += (long) dwell.indexes().getValue(stratified.getVertex(row));
        }
        stratified.scatterColumn(rowIndexes, indexes);
        return indexes;
    }
}
