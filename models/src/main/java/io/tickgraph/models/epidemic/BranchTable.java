package io.tickgraph.models.epidemic;

import io.tickgraph.api.RandomStream;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * Selects the branches of all states by column. A <b>cell</b> is a state with several branches and one stratum of {@link
 * #strata}. It divides the random values into intervals of one branch each.
 */
final class BranchTable {
    private final Branches[] branchesByState;

    /** For each attribute, strata in which the probabilities of all states are constant. */
    private final List<Strata> strata = new ArrayList<>();

    /** For each of {@link #strata}, by state: all ones if its probabilities depend on that attribute, and otherwise 0. */
    private final List<long[]> stateMasks = new ArrayList<>();

    private final long[] firstCells;

    /** By cell, the stratum in the state's {@link Branches}. */
    private final int[] ownStrata;

    /** By cell, the index of its first interval. */
    private final long[] firstIntervals;

    /** By interval, the first random value after it. */
    private final long[] limits;

    private final long[] branches;
    private final int maxIntervalCount;

    BranchTable(Branches[] branchesByState) {
        this.branchesByState = branchesByState;
        firstCells = new long[branchesByState.length];
        List<VertexAttribute> attributes = Stream.of(branchesByState)
                .flatMap(state -> Stream.ofNullable(state.strata().attribute()))
                .distinct()
                .toList();
        attributes.forEach(this::addAttribute);
        var cells = new ArrayList<Cell>();
        for (int state = 0; state < branchesByState.length; state++) {
            firstCells[state] = cells.size();
            Branches own = branchesByState[state];
            if (own.transitions().length > 1) {
                int index = attributes.indexOf(own.strata().attribute());
                (index < 0 ? DoubleStream.of(0) : strata.get(index).value().listLowerBounds())
                        .forEach(value -> cells.add(new Cell(own, own.strata().findStratum(value))));
            }
        }
        ownStrata = cells.stream().mapToInt(Cell::stratum).toArray();
        List<long[]> limitsByCell = cells.stream().map(Cell::listLimits).toList();
        limits = limitsByCell.stream().flatMapToLong(Arrays::stream).toArray();
        maxIntervalCount =
                limitsByCell.stream().mapToInt(array -> array.length).max().orElse(1);
        branches = new long[limits.length];
        firstIntervals = new long[cells.size()];
        for (int cell = 0, interval = 0; cell < firstIntervals.length; cell++) {
            firstIntervals[cell] = interval;
            for (long limit : limitsByCell.get(cell)) {
                branches[interval++] = cells.get(cell).selectBranchBefore(limit);
            }
        }
    }

    private record Cell(Branches branches, int stratum) {
        long[] listLimits() {
            return DoubleStream.concat(Arrays.stream(branches.listBoundaries(stratum)), DoubleStream.of(1))
                    .mapToLong(Columns::computeDrawLimit)
                    .toArray();
        }

        int selectBranchBefore(long limit) {
            return branches.selectBranch(
                    stratum, RandomStream.toUnitInterval((limit - 1) << Columns.UNUSED_DRAW_BITS), 1);
        }
    }

    private void addAttribute(VertexAttribute attribute) {
        strata.add(new Strata(StratifiedValue.mergeStrata(Stream.of(branchesByState)
                .map(Branches::strata)
                .filter(own -> attribute.equals(own.attribute()))
                .toList())));
        stateMasks.add(Stream.of(branchesByState)
                .mapToLong(state -> attribute.equals(state.strata().attribute()) ? -1 : 0)
                .toArray());
    }

    /** Returns the branches for {@code draws} if every severity is 1. Each of {@code states} has several. */
    long[] selectBranches(VertexBlock block, long[] states, long[] draws) {
        long[] intervals = Columns.lookUp(block, firstIntervals, findCells(block, states));
        int rowCount = block.getRowCount();
        for (int step = 1; step < maxIntervalCount; step++) {
            long[] rowLimits = Columns.lookUp(block, limits, intervals);
            for (int row = 0; row < rowCount; row++) {
                intervals[row] += (rowLimits[row] - 1 - (draws[row] >>> Columns.UNUSED_DRAW_BITS)) >>> (Long.SIZE - 1);
            }
        }
        return Columns.lookUp(block, branches, intervals);
    }

    /** Like the overload, with {@code severities} as the multipliers of the severe transitions. */
    long[] selectBranches(VertexBlock block, long[] states, long[] draws, double[] severities) {
        long[] values = findCells(block, states);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            values[row] = branchesByState[(int) states[row]].selectBranch(
                    ownStrata[(int) values[row]], RandomStream.toUnitInterval(draws[row]), severities[row]);
        }
        return values;
    }

    private long[] findCells(VertexBlock block, long[] states) {
        long[] cells = Columns.lookUp(block, firstCells, states);
        int rowCount = block.getRowCount();
        for (int index = 0; index < strata.size(); index++) {
            long[] rowStrata = strata.get(index).findStrata(block);
            long[] masks = Columns.lookUp(block, stateMasks.get(index), states);
            for (int row = 0; row < rowCount; row++) {
                cells[row] += rowStrata[row] & masks[row];
            }
        }
        return cells;
    }
}
