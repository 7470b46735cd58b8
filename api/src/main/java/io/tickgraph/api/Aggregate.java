package io.tickgraph.api;

/** A run-wide reduction that restarts in every tick and is visible in the next. It appears in no output. */
public record Aggregate(int index, String name, Reduction reduction) {}
