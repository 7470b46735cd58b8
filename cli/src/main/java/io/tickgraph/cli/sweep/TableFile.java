package io.tickgraph.cli.sweep;

import io.tickgraph.results.CsvWriter;
import io.tickgraph.results.ManifestFile;
import io.tickgraph.results.PendingFile;
import io.tickgraph.results.TableColumn;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.function.IOConsumer;

/** Writes a CSV file atomically, and lists it in a manifest. */
public final class TableFile {
    private TableFile() {}

    public static void writeTable(
            Path path, List<TableColumn> columns, ManifestFile manifest, IOConsumer<CsvWriter> rowWriter)
            throws IOException {
        try (var file = new PendingFile(path)) {
            try (var csv = new CsvWriter(file.getPartialPath(), TableColumn.listNames(columns))) {
                rowWriter.accept(csv);
            }
            manifest.addFile(String.valueOf(path.getFileName()), file.getPartialPath(), columns);
            file.commitFile();
        }
    }
}
