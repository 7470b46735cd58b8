package io.tickgraph.engine.results;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;

/** Writes one table atomically: as Parquet if the file's extension is {@code .parquet}, otherwise as CSV. */
final class TableFile {
    interface RowSource {
        void writeRows(CsvWriter csv) throws IOException, SQLException;
    }

    private TableFile() {}

    static void writeTable(Path file, List<TableColumn> columns, RowSource rows) throws IOException {
        boolean isParquet = file.toString().toLowerCase(Locale.ROOT).endsWith(".parquet");
        try (var csvFile = new PendingFile(isParquet ? Path.of(file + ".csv") : file)) {
            try (var csv = new CsvWriter(csvFile.getPartialPath(), TableColumn.listNames(columns))) {
                rows.writeRows(csv);
            }
            if (!isParquet) {
                csvFile.commitFile();
                return;
            }
            try (var database = new ScratchDatabase(file.resolveSibling(""))) {
                database.convertToParquet(csvFile.getPartialPath(), columns, file);
            }
        } catch (SQLException exception) {
            throw ScratchDatabase.convertException(exception);
        }
    }
}
