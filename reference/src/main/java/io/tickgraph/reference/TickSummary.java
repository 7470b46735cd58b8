package io.tickgraph.reference;

/**
 * The run-wide result of one tick.
 *
 * @param counters the model's counters in declaration order
 * @param signalsSent the number of signals sent in the tick, all of which are applied in the next
 */
public record TickSummary(int tick, long digest, long[] counters, long signalsSent) {}
