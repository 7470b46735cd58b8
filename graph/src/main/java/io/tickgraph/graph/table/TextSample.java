package io.tickgraph.graph.table;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The start of a text file.
 *
 * @param lines the first lines that are neither blank nor comments
 * @param comments the comment lines above the first of {@code lines}
 */
record TextSample(Path file, List<Line> lines, List<Line> comments) {
    static final int MAX_LINE_COUNT = 200;

    record Line(long number, String text) {}

    /** With a {@code delimiter} other than whitespace, a line continues through quoted line breaks. */
    static TextSample readSample(TextFile file, long skippedLineCount, Delimiter delimiter) throws IOException {
        var sample = new TextSample(file.path(), new ArrayList<>(), new ArrayList<>());
        try (var reader = new TextChunkReader(file, delimiter)) {
            for (TextChunk chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
                for (int index = 0; index < chunk.getRecordCount(); index++) {
                    var line = new Line(chunk.getLineNumber(index), chunk.getText(index));
                    if (line.number() <= skippedLineCount || line.text().isBlank()) {
                        continue;
                    }
                    if (!chunk.isComment(index)) {
                        sample.lines.add(line);
                    } else if (sample.lines.isEmpty() && sample.comments.size() < MAX_LINE_COUNT) {
                        sample.comments.add(line);
                    }
                    if (sample.lines.size() == MAX_LINE_COUNT) {
                        return sample;
                    }
                }
            }
        }
        return sample;
    }

    boolean hasQuotes() {
        return lines.stream().anyMatch(line -> line.text().contains("\""));
    }

    /** Returns the rows that have a non-empty field. */
    List<Row> splitRows(Delimiter delimiter) {
        return lines.stream()
                .map(line -> new Row(Row.formatLinePrefix(file), line.number(), splitLine(line.text(), delimiter)))
                .filter(row -> row.countUsedFields() > 0)
                .toList();
    }

    static String[] splitLine(String text, Delimiter delimiter) {
        try {
            return delimiter.splitFields(text);
        } catch (CsvParseException exception) {
            return new String[] {text}; // Another delimiter fits, or the full read reports the line.
        }
    }
}
