package io.tickgraph.engine.global;

import io.tickgraph.api.ActiveGroups;
import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Census;
import io.tickgraph.api.Counter;
import io.tickgraph.api.Sample;
import io.tickgraph.api.TickView;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.VertexView;

/**
 * The run-wide values that model code reads during {@code tick}.
 *
 * @param globals the previous tick's counters with this tick's triggers and visible aggregates
 * @param previousGlobals the globals after the previous tick; valid only in the view of a vertex
 */
public record GlobalsView(DeclaredPlan plan, int tick, long[] globals, long[] previousGlobals, boolean wakesAllVertices)
        implements TickView {
    @Override
    public int getTick() {
        return tick;
    }

    @Override
    public boolean isActive(Trigger trigger) {
        return getActivationTick(trigger) >= 0;
    }

    @Override
    public long getAggregate(Aggregate aggregate) {
        return globals[plan.getVisibleOffset(aggregate)];
    }

    public int getActivationTick(Trigger trigger) {
        return TriggerState.getActivationTick(globals, plan.getTriggerOffset(trigger));
    }

    public boolean wasActive(Trigger trigger) {
        return TriggerState.getActivationTick(previousGlobals, plan.getTriggerOffset(trigger)) >= 0;
    }

    /** Returns the active groups by trigger. The cost is linear in their number. */
    public ActiveGroups[] decodeActiveGroups() {
        return plan.getGroups().readActiveGroups(previousGlobals);
    }

    public long getCounter(Counter counter) {
        return globals[counter.index()];
    }

    public long getSampleSize(Sample sample) {
        return SampleSelection.getSelectedCount(globals, plan.getSampleOffset(sample.index()));
    }

    /** Returns an upper bound on the ranks of the members of {@code sample}. */
    public long getMaxSampleRank(Sample sample) {
        return SampleSelection.getMaxRank(globals, plan.getSampleOffset(sample.index()));
    }

    public int findEmptyGroup(Census census) {
        return plan.getCensuses().findEmptyGroup(globals, census);
    }

    public boolean isInSample(Sample sample, VertexView vertex) {
        return SampleSelection.isSelected(
                        globals, plan.getSampleOffset(sample.index()), sample.computeRank(vertex.getId()))
                && isCandidate(sample, vertex);
    }

    boolean isCandidate(Sample sample, VertexView vertex) {
        if (!sample.predicate().test(vertex)) {
            return false;
        }
        for (Sample excluded : sample.excluded()) {
            if (isInSample(excluded, vertex)) {
                return false;
            }
        }
        return true;
    }
}
