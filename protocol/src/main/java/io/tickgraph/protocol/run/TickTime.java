package io.tickgraph.protocol.run;

/** When a tick passed the barrier, and the time since the previous one did. */
public record TickTime(int tick, long epochMillis, long durationNanos) {}
