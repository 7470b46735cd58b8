package io.tickgraph.models.epidemic;

import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.event.EventTables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The timed transitions, indexed for lookup by column. They are numbered by state and then by branch, and a terminal state
 * has one that is never due. Without branches, the index of a transition is therefore its state.
 */
final class TransitionTable {
    private final Branches[] branchesByState;
    private final long[] branchingFlags;
    private final long[] severeFlags;
    private final long[] firstTransitions;
    private final long[] targets;
    private final DwellTable dwells;
    private final BranchTable branchTable;

    TransitionTable(Branches[] branchesByState) {
        this.branchesByState = branchesByState;
        branchingFlags = Columns.tabulateFlags(branchesByState.length, state -> countBranches(state) > 1);
        firstTransitions = new long[branchesByState.length];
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
        branchTable = new BranchTable(branchesByState);
        severeFlags = Columns.tabulateFlags(
                branchesByState.length,
                state -> Stream.of(branchesByState[state].transitions()).anyMatch(Disease.Transition::isSevere));
    }

    boolean hasBranches() {
        return targets.length > branchesByState.length;
    }

    int countBranches(int state) {
        return branchesByState[state].transitions().length;
    }

    /** Requires a state with a transition. */
    int getFirstTarget(int state) {
        return (int) targets[(int) firstTransitions[state]];
    }

    /** Returns whether everyone who enters {@code state} has the same distribution of dwell times, or never leaves. */
    boolean hasOneDistribution(int state) {
        return countBranches(state) <= 1 && !dwells.isStratified((int) firstTransitions[state]);
    }

    /** Returns a sampler for the states that {@link #hasOneDistribution} accepts. */
    EventTables.ExitSampler createSampler() {
        int[] indexes = Arrays.stream(firstTransitions)
                .mapToInt(transition -> dwells.getFirstDistribution((int) transition))
                .toArray();
        boolean isIdentity = IntStream.range(0, indexes.length).allMatch(state -> indexes[state] == state);
        return (tick, states, draws, count, exitTicks) -> dwells.sampleExitTicks(
                tick,
                isIdentity
                        ? states
                        : Arrays.stream(states, 0, count)
                                .map(state -> indexes[(int) state])
                                .toArray(),
                draws,
                count,
                exitTicks);
    }

    VertexBlock selectBranching(VertexBlock block, long[] states) {
        return Columns.selectFlagged(block, branchingFlags, states);
    }

    VertexBlock selectSevere(VertexBlock block, long[] states) {
        return Columns.selectFlagged(block, severeFlags, states);
    }

    BranchTable getBranchTable() {
        return branchTable;
    }

    /** Overwrites {@code branches} with the indexes of the transitions, and returns it. */
    long[] findTransitions(VertexBlock block, long[] states, long[] branches) {
        long[] offsets = Columns.lookUp(block, firstTransitions, states);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            branches[row] += offsets[row];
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
