package io.tickgraph.cli.sweep;

import io.tickgraph.results.ResultRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads result files for tests. */
public final class ResultTables {
    private ResultTables() {}

    /** Returns the fields of each row by column name. */
    public static List<Map<String, String>> readRows(Path file) throws IOException {
        try (var stream = ResultRows.openRows(file)) {
            List<List<String>> rows = stream.toList();
            return rows.stream()
                    .skip(1)
                    .map(row -> IntStream.range(0, row.size())
                            .boxed()
                            .collect(Collectors.toMap(rows.getFirst()::get, row::get)))
                    .toList();
        }
    }
}
