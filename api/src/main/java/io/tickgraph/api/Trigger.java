package io.tickgraph.api;

/** A run-wide condition that is evaluated before each tick; see {@link TickView#isActive}. */
public record Trigger(int index, String name, TriggerRule rule) {}
