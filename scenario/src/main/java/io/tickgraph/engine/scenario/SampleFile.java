package io.tickgraph.engine.scenario;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** Reads parameter samples: a CSV file with a column per key path and a row per sample. */
final class SampleFile {
    private SampleFile() {}

    /** Returns each row as a table of overrides. A column without a name, such as a row index, is ignored. */
    static List<Parameter> readSamples(Path file, int maxCount) {
        List<CsvRecord> records;
        try (CsvReader<CsvRecord> reader = CsvReader.builder().ofCsvRecord(ScenarioFiles.readText(file))) {
            records = reader.stream().limit(maxCount + 2L).toList();
        } catch (CsvParseException | IOException exception) {
            throw new InvalidInputException(
                    file + ": "
                            + Objects.requireNonNullElse(exception.getCause(), exception)
                                    .getMessage(),
                    exception);
        }
        if (records.size() < 2 || records.size() > maxCount + 1) {
            throw new InvalidInputException(file + ": expected a header and 1.." + maxCount + " rows");
        }
        return records.stream()
                .skip(1)
                .map(row -> parseRow(
                        records.getFirst().getFields(), row.getFields(), file + ":" + row.getStartingLineNumber()))
                .toList();
    }

    private static Parameter parseRow(List<String> keys, List<String> fields, String location) {
        if (fields.size() != keys.size()) {
            throw new InvalidInputException(location + ": expected " + keys.size() + " fields, found " + fields.size());
        }
        var entries = new TreeMap<String, Node>();
        for (int column = 0; column < keys.size(); column++) {
            String key = keys.get(column).strip();
            if (!key.isEmpty()
                    && entries.put(
                                    key,
                                    KeyOverride.parseValue(fields.get(column).strip(), location))
                            != null) {
                throw new InvalidInputException(location + ": two columns are named '" + key + "'");
            }
        }
        return new TrackedParameter(new Node.Table(entries, location));
    }
}
