package io.tickgraph.results;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.tickgraph.graph.table.ParquetTable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Reads a CSV or Parquet result file as text. */
public final class ResultRows {
    private ResultRows() {}

    public static boolean isParquet(Path file) {
        return file.toString().endsWith(".parquet");
    }

    /** Returns the header and then the rows. A missing value is null in Parquet, and CSV text keeps its formula escape. */
    public static Stream<List<String>> openRows(Path file) throws IOException {
        if (isParquet(file)) {
            return new ParquetTable(file, StandardCharsets.UTF_8).streamExactRows();
        }
        return CsvReader.builder()
                .skipEmptyLines(false)
                .allowExtraFields(true)
                .allowMissingFields(true)
                .ofCsvRecord(file)
                .stream()
                .map(CsvRecord::getFields);
    }
}
