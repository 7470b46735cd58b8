package io.tickgraph.engine.models.naive;

import java.util.Map;
import java.util.Set;

/**
 * What a run outputs in one tick.
 *
 * @param counts the counters that are not 0, by name; the name of a grouped counter ends in the list of its labels
 */
public record TickOutput(Map<String, Long> counts, Set<String> rows) {}
