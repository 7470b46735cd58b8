package io.tickgraph.api;

/**
 * A run-wide sum, and a column of {@code ticks.csv}.
 *
 * @param gauge whether the value carries forward; otherwise it restarts at 0 in every tick
 */
public record Counter(int index, String name, boolean gauge) {}
