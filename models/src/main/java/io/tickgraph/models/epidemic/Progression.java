package io.tickgraph.models.epidemic;

import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.VertexBlock;
import org.jspecify.annotations.Nullable;

/**
 * Schedules timed transitions. Branch and dwell time are drawn when a person enters a state.
 *
 * @param episodes null if those draws depend on the tick
 */
record Progression(
        PersonFields fields,
        TransitionTable table,
        RandomStream branchStream,
        RandomStream dwellStream,
        @Nullable Episodes episodes,
        @Nullable Variants variants,
        @Nullable InheritedBranches inheritedBranches) {
    static Progression declareProgression(
            ModelBuilder builder,
            Stage stage,
            PersonFields fields,
            @Nullable Episodes episodes,
            @Nullable Variants variants) {
        Branches[] branchesByState = Branches.groupByState(stage.disease());
        return new Progression(
                fields,
                new TransitionTable(branchesByState),
                builder.addRandomStream("branch"),
                builder.addRandomStream("dwell"),
                episodes,
                variants,
                InheritedBranches.mapBranches(stage, branchesByState));
    }

    /** Schedules the exits from the initial stays. */
    void scheduleFirstExits(VertexBlock block, long[] states) {
        scheduleExits(block, states, episodes == null ? null : block.createColumn());
    }

    /**
     * The draws depend on the tick if {@code stayEpisodes} is null. That includes a fork that draws again during a stay, and so must
     * not reuse the values of that stay.
     */
    void scheduleExits(VertexBlock block, long[] states, long @Nullable [] stayEpisodes) {
        long[] transitions = states;
        // Otherwise the field is always 0, so a disease without branches never accesses it.
        if (table.hasBranches()) {
            long[] branches = block.createColumn();
            VertexBlock branching = table.selectBranching(block, states);
            branching.scatterColumn(
                    drawBranches(
                            branching,
                            branching.gatherColumn(states),
                            stayEpisodes == null ? null : branching.gatherColumn(stayEpisodes)),
                    branches);
            block.writeLongs(fields.branch(), branches);
            transitions = table.findTransitions(block, states, branches);
        }
        block.writeTimers(
                fields.exitTick(),
                table.sampleExitTicks(block, transitions, drawLongs(block, dwellStream, states, stayEpisodes)));
    }

    /** Returns the targets of the transitions that are due in this tick, and {@link StateChange#NONE} for other rows. */
    long[] findDueStates(VertexBlock block, long[] states) {
        long[] exitTicks = block.readTimers(fields.exitTick());
        long[] changes = table.findTargets(
                block,
                table.hasBranches() ? table.findTransitions(block, states, block.readLongs(fields.branch())) : states);
        long tick = block.getTick();
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            changes[row] |= ~Columns.maskEqual(exitTicks[row], tick);
        }
        return changes;
    }

    /** Converts the drawn branches, and draws a new exit if the fork made a state terminal or gave such a state a transition. */
    void adaptToFork(VertexBlock block, long[] states) {
        if (inheritedBranches != null) {
            convertBranches(block, states, inheritedBranches);
        }
        long[] exitTicks = block.readTimers(fields.exitTick());
        long[] branches = block.readLongs(fields.branch());
        long[] conditions = block.createColumn();
        for (int row = 0; row < block.getRowCount(); row++) {
            conditions[row] = exitTicks[row] == 0 || branches[row] >= table.countBranches((int) states[row]) ? 1 : 0;
        }
        VertexBlock unscheduled = block.selectRows(conditions);
        unscheduled.writeLongs(fields.branch(), unscheduled.createColumn());
        scheduleExits(unscheduled, unscheduled.gatherColumn(states), null);
    }

    /** A person whose transition the fork removed draws another, and keeps the exit tick. */
    private void convertBranches(VertexBlock block, long[] states, InheritedBranches inherited) {
        long[] branches = block.readLongs(fields.branch());
        long[] conditions = block.createColumn();
        for (int row = 0; row < block.getRowCount(); row++) {
            int branch = inherited.convertBranch((int) states[row], (int) branches[row]);
            conditions[row] = branch == InheritedBranches.REMOVED && table.countBranches((int) states[row]) > 1 ? 1 : 0;
            branches[row] = Math.max(0, branch);
        }
        VertexBlock removed = block.selectRows(conditions);
        removed.scatterColumn(drawBranches(removed, removed.gatherColumn(states), null), branches);
        block.writeLongs(fields.branch(), branches);
    }

    private static long[] drawLongs(
            VertexBlock block, RandomStream stream, long[] states, long @Nullable [] stayEpisodes) {
        return stayEpisodes == null ? block.drawLongs(stream) : Episodes.drawLongs(block, stream, stayEpisodes, states);
    }

    private long[] drawBranches(VertexBlock block, long[] states, long @Nullable [] stayEpisodes) {
        long[] draws = drawLongs(block, branchStream, states, stayEpisodes);
        if (variants == null) {
            return table.getBranchTable().selectBranches(block, states, draws);
        }
        VertexBlock severe = table.selectSevere(block, states);
        long[] severeBranches = table.getBranchTable()
                .selectBranches(
                        severe,
                        severe.gatherColumn(states),
                        severe.gatherColumn(draws),
                        variants.computeSeverities(severe));
        long[] branches = table.getBranchTable().selectBranches(block, states, draws);
        severe.scatterColumn(severeBranches, branches);
        return branches;
    }
}
