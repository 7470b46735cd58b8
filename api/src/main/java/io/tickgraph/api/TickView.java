package io.tickgraph.api;

/** The run-wide values that are constant during a tick. */
public interface TickView {
    int getTick();

    boolean isActive(Trigger trigger);

    /** Returns the reduction of the values contributed in the previous tick; its identity if there were none. */
    long getAggregate(Aggregate aggregate);
}
