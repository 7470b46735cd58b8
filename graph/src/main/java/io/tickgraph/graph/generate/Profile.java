package io.tickgraph.graph.generate;

/** The structure of a generated graph. */
public enum Profile {
    /** Equal shards with uniformly random edges. */
    UNIFORM,
    /** Unequal regions with households, schools, workplaces and heavy-tailed community contacts. */
    REGIONAL
}
