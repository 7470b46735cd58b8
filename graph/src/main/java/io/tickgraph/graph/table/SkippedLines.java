package io.tickgraph.graph.table;

import java.io.IOException;
import java.util.List;

/** {@code --skip-lines} applies to every part, but {@code split} leaves the title in the first one only. */
public final class SkippedLines {
    private SkippedLines() {}

    /** Rejects {@code part} if one of its skipped lines has the form of a row, and is not skipped in {@code firstPart} too. */
    public static void checkNoRowIsSkipped(TextFile firstPart, TextLayout firstLayout, TextFile part, long lineCount)
            throws IOException {
        List<String> firstLines = readSkippedLines(firstPart, lineCount).stream()
                .map(TextSample.Line::text)
                .toList();
        for (TextSample.Line line : readSkippedLines(part, lineCount)) {
            if (!firstLines.contains(line.text())
                    && TextSample.splitLine(line.text(), firstLayout.delimiter()).length >= firstLayout.columnCount()) {
                throw Row.createError(
                        part.path(),
                        line.number(),
                        "--skip-lines applies to every part, but " + Row.quoteText(line.text())
                                + " could be data. Remove the leading lines from the files instead.");
            }
        }
    }

    private static List<TextSample.Line> readSkippedLines(TextFile file, long lineCount) throws IOException {
        return TextSample.readSample(file, 0, Delimiter.WHITESPACE).lines().stream()
                .filter(line -> line.number() <= lineCount)
                .toList();
    }
}
