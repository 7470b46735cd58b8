package io.tickgraph.results;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The files of a result directory, and the ticks from which each is computed.
 *
 * @param firstTick with {@code finalTick}, the range of {@code ticks.csv}
 */
public record ResultLayout(
        int firstTick, int finalTick, List<Tables> tables, Map<String, Integer> ticksByStateFileName) {
    /** The tables of {@code selection}, as written from the output of the ticks {@code 0..lastSourceTick}. */
    public record Tables(ResultSelection selection, int lastSourceTick) {}

    /** Returns the last tick that must be executed to write all files. */
    public int findLastRequiredTick() {
        return Stream.concat(tables.stream().map(Tables::lastSourceTick), ticksByStateFileName.values().stream())
                .reduce(finalTick, Math::max);
    }
}
