package io.tickgraph.graph.table;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** {@code --skip-lines} applies to every part, but {@code split} leaves the title in the first one only. */
public final class SkippedLines {
    private SkippedLines() {}

    /** Rejects a text part if one of its skipped lines has the form of a row, and is not skipped in the first text part too. */
    public static void checkNoRowIsSkipped(List<Table> parts, Function<Path, TextFile> toTextFile, long lineCount)
            throws IOException {
        Optional<TextLayout> firstLayout = parts.stream()
                .filter(part -> part.getColumnCount() > 0)
                .flatMap(part -> part.findLayout().stream())
                .findFirst();
        List<String> firstLines = null;
        for (Table part : parts) {
            if (InputFiles.isParquet(part.getFile())) {
                continue;
            }
            List<TextSample.Line> lines = readSkippedLines(toTextFile.apply(part.getFile()), lineCount);
            if (firstLines == null) {
                firstLines = lines.stream().map(TextSample.Line::text).toList();
            }
            if (part.findLayout().isPresent() && part.hasHeader()) {
                continue; // A header below the skipped lines shows that they are no data.
            }
            for (TextSample.Line line : lines) {
                if (!firstLines.contains(line.text()) && hasFormOfRow(line.text(), firstLayout)) {
                    throw Row.createError(
                            part.getFile(),
                            line.number(),
                            "--skip-lines applies to every part, but " + Row.quoteText(line.text())
                                    + " could be data. Remove the leading lines from the files instead.");
                }
            }
        }
    }

    private static boolean hasFormOfRow(String line, Optional<TextLayout> layout) {
        return layout.map(known -> TextSample.splitLine(line, known.delimiter()).length >= known.columnCount())
                .orElseGet(() -> NetworkXTable.isEdge(line));
    }

    private static List<TextSample.Line> readSkippedLines(TextFile file, long lineCount) throws IOException {
        return TextSample.readSample(file, 0, Delimiter.WHITESPACE).lines().stream()
                .filter(line -> line.number() <= lineCount)
                .toList();
    }
}
