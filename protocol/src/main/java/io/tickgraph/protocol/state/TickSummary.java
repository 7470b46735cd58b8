package io.tickgraph.protocol.state;

/** What clients see of one committed tick. */
public record TickSummary(
        int tick, long digest, long[] counters, long signalsSent, long signalsApplied, int executedShardCount) {}
