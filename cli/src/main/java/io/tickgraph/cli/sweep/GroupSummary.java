package io.tickgraph.cli.sweep;

import java.util.List;
import java.util.Map;

/**
 * The results of one point of the top-level grid.
 *
 * @param plottedTicks the ticks of the points of each curve; that of a shorter run has a prefix of them
 * @param forkTicks the fork tick of each run of the baseline that was forked
 * @param variantCounters for each variant of {@code pool}, the summaries by counter name
 */
record GroupSummary(
        RunPool pool, int[] plottedTicks, int[] forkTicks, List<Map<String, CounterSummary>> variantCounters) {}
