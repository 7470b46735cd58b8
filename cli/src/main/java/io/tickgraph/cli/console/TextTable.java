package io.tickgraph.cli.console;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Aligns rows of text in columns. */
public final class TextTable {
    private final List<List<String>> rows = new ArrayList<>();
    private final int[] columnWidths;

    public TextTable(String... headers) {
        columnWidths = new int[headers.length];
        addRow((Object[]) headers);
    }

    /** Replaces control characters, so that text from a model or another user cannot operate the terminal. */
    public static String sanitizeText(String text) {
        return text.replaceAll("\\p{Cc}", " ");
    }

    public void addRow(Object... cells) {
        List<String> row =
                Arrays.stream(cells).map(cell -> sanitizeText(cell.toString())).toList();
        Arrays.setAll(
                columnWidths,
                column -> Math.max(columnWidths[column], row.get(column).length()));
        rows.add(row);
    }

    @Override
    public String toString() {
        return rows.stream().map(this::formatRow).collect(Collectors.joining("\n"));
    }

    private String formatRow(List<String> row) {
        return IntStream.range(0, row.size())
                .mapToObj(column -> row.get(column)
                        + " ".repeat(columnWidths[column] - row.get(column).length()))
                .collect(Collectors.joining("  "))
                .stripTrailing();
    }
}
