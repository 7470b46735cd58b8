package io.tickgraph.models.epidemic;

import io.tickgraph.api.RandomStream;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The timed transitions, indexed for lookup by column. They are numbered by state and then by branch, and a terminal state
 * has one that is never due. Without branches, the index of a transition is therefore its state.
 */
final class TransitionTable {
    private final Branches[] branchesByState;
    private final long[] branchingFlags;
    private final int[] firstTransitions;
    private final long[] targets;
    private final DwellTable dwells;

    /** The attributes on which the probabilities of branches depend. */
    private final List<VertexAttribute> attributes;

    /** By state, the index in {@link #attributes} plus one; 0 for constant probabilities. */
    private final int[] attributeNumbers;

    TransitionTable(Branches[] branchesByState) {
        this.branchesByState = branchesByState;
        branchingFlags = Columns.tabulateFlags(branchesByState.length, state -> countBranches(state) > 1);
        firstTransitions = new int[branchesByState.length];
        var transitions = new ArrayList<Disease.@Nullable Transition>();
        for (int state = 0; state < branchesByState.length; state++) {
            firstTransitions[state] = transitions.size();
            transitions.addAll(List.of(branchesByState[state].transitions()));
            if (countBranches(state) == 0) {
                transitions.add(null);
            }
        }
        targets = new long[transitions.size()];
        var dwellTimes = new @Nullable DwellTime[transitions.size()];
        for (int index = 0; index < targets.length; index++) {
            Disease.Transition transition = transitions.get(index);
            targets[index] = transition == null ? StateChange.NONE : transition.to();
            dwellTimes[index] = transition == null ? null : transition.dwell();
        }
        dwells = new DwellTable(dwellTimes);
        attributes = Stream.of(branchesByState)
                .flatMap(branches -> Stream.ofNullable(branches.strata().attribute()))
                .distinct()
                .toList();
        attributeNumbers = Stream.of(branchesByState)
                .mapToInt(branches -> attributes.indexOf(branches.strata().attribute()) + 1)
                .toArray();
    }

    boolean hasBranches() {
        return targets.length > branchesByState.length;
    }

    int countBranches(int state) {
        return branchesByState[state].transitions().length;
    }

    VertexBlock selectBranching(VertexBlock block, long[] states) {
        return Columns.selectFlagged(block, branchingFlags, states);
    }

    /** Overwrites {@code draws} with the branches, and returns it. {@code severities} is null if all are 1. */
    long[] selectBranches(VertexBlock block, long[] states, long[] draws, double @Nullable [] severities) {
        double[][] attributeColumns = new double[attributes.size() + 1][];
        attributeColumns[0] = block.createDoubleColumn();
        for (int index = 0; index < attributes.size(); index++) {
            attributeColumns[index + 1] = CurrentAge.readDoubles(block, attributes.get(index));
        }
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            int state = (int) states[row];
            draws[row] = branchesByState[state].selectBranch(
                    attributeColumns[attributeNumbers[state]][row],
                    RandomStream.toUnitInterval(draws[row]),
                    severities == null ? 1 : severities[row]);
        }
        return draws;
    }

    /** Overwrites {@code branches} with the indexes of the transitions, and returns it. */
    long[] findTransitions(VertexBlock block, long[] states, long[] branches) {
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            branches[row] += firstTransitions[(int) states[row]];
        }
        return branches;
    }

    long[] findTargets(VertexBlock block, long[] transitions) {
        return Columns.lookUp(block, targets, transitions);
    }

    /** Returns the ticks in which {@code transitions} that begin now are due; 0 for a terminal state. */
    long[] sampleExitTicks(VertexBlock block, long[] transitions, long[] draws) {
        return dwells.sampleExitTicks(block, transitions, draws);
    }
}
