package io.tickgraph.protocol.run;

/** The state of one epoch. It starts in {@code DISCOVERING}, alternates between the next two, and may end in {@code FAULTED}. */
enum RunPhase {
    /** The workers have yet to say what they hold. */
    DISCOVERING,
    /** Ticks are released and committed. */
    OPERATIONAL,
    /** A shard lacks a primary or replicas, or a worker's health has changed and the next plan is due. */
    BLOCKED,
    /** A mismatch or a model exception ends the epoch. */
    FAULTED
}
