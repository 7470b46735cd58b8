package io.tickgraph.api;

/**
 * A condition with a separate state for each group, such as a region. The model numbers the groups, and supplies their
 * measures through {@link Vertex#addToGroup}.
 */
public record GroupTrigger(int index, String name, GroupThreshold threshold) {
    public static final int GROUP_COUNT = 1 << 20;

    /** A sum over the additions to a group. */
    public enum Measure {
        /** Restarts at 0 in every tick. */
        EVENTS,
        /** Carries forward. */
        GAUGE,
        /** Carries forward. */
        POPULATION
    }

    /** Returns {@code group}, or throws {@link InvalidInputException} unless it is below {@link #GROUP_COUNT}. */
    public int checkGroup(long group) {
        if (group < 0 || group >= GROUP_COUNT) {
            throw new InvalidInputException(
                    "Trigger '" + name + "' requires group numbers in 0.." + (GROUP_COUNT - 1) + ", found " + group);
        }
        return (int) group;
    }
}
