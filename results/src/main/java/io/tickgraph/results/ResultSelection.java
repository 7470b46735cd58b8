package io.tickgraph.results;

import io.tickgraph.scenario.OutputFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files to write. Each has those rows of the whole table whose tick is in {@code firstTick..lastTick}.
 *
 * @param tableName null for all output tables
 */
public record ResultSelection(@Nullable String tableName, List<OutputFormat> formats, int firstTick, int lastTick) {
    public static ResultSelection selectAll(List<OutputFormat> formats) {
        return new ResultSelection(null, formats, 0, Integer.MAX_VALUE);
    }

    public boolean containsTable(String name) {
        return tableName == null || tableName.equals(name);
    }

    public List<String> listFileNames(String name) {
        return formats.stream().map(format -> formatFileName(name, format)).toList();
    }

    public static String formatFileName(String tableName, OutputFormat format) {
        return tableName + "." + format.getExtension();
    }

    boolean containsTick(int tick) {
        return tick >= firstTick && tick <= lastTick;
    }
}
