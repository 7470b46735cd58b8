package io.tickgraph.graph.table;

import io.tickgraph.graph.GraphSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The output of NetworkX's {@code write_edgelist}: two ids and a dictionary per line. Each key is a column. */
public final class NetworkXTable implements Table {
    private static final int MAX_KEY_COUNT = 1000;
    private static final Pattern EDGE = Pattern.compile("([^{]+?)([ \\t,;|])(\\{(?:['\"].*)?\\})");

    private final TextFile file;
    private final long skippedLineCount;
    private final List<String> columnNames = new ArrayList<>(List.of("source", "target"));

    /** Reads the whole file, because any line can have a new key. */
    private NetworkXTable(TextFile file, long skippedLineCount) throws IOException {
        this.file = file;
        this.skippedLineCount = skippedLineCount;
        Set<String> keys = new TreeSet<>();
        try (var reader = new TextChunkReader(file, Delimiter.WHITESPACE)) {
            for (TextChunk chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
                parseChunk(chunk, (ids, entries) -> {
                    if (keys.addAll(entries.keySet()) && keys.size() > MAX_KEY_COUNT) {
                        throw ids.createError("the edges have more than " + MAX_KEY_COUNT + " attribute names.");
                    }
                });
            }
        }
        columnNames.addAll(keys);
    }

    /** Returns the table if the first line of data has this format, or in a file of comments, the last of those. */
    public static Optional<Table> tryOpen(TextFile file, long skippedLineCount) throws IOException {
        TextSample sample = TextSample.readSample(file, skippedLineCount, Delimiter.WHITESPACE);
        List<TextSample.Line> lines =
                sample.lines().isEmpty() ? sample.comments().reversed() : sample.lines();
        return !lines.isEmpty() && isEdge(lines.getFirst().text())
                ? Optional.of(new NetworkXTable(file, skippedLineCount))
                : Optional.empty();
    }

    static boolean isEdge(String line) {
        Matcher edge = EDGE.matcher(line.strip());
        return edge.matches() && splitIds(edge).length == 2;
    }

    private static String[] splitIds(Matcher edge) {
        return TextSample.splitLine(edge.group(1), Delimiter.parseDelimiter(edge.group(2)));
    }

    @Override
    public Path getFile() {
        return file.path();
    }

    @Override
    public List<String> getColumnNames() {
        return columnNames;
    }

    @Override
    public ColumnType getColumnType(int column) {
        return ColumnType.OTHER;
    }

    @Override
    public BatchReader openReader() {
        return new TextChunkReader(file, Delimiter.WHITESPACE)
                .toBatchReader((chunk, consumer) ->
                        parseChunk(chunk, (ids, entries) -> consumer.accept(createRow(ids, entries))));
    }

    private void parseChunk(TextChunk chunk, BiConsumer<Row, Map<String, String>> consumer) {
        for (int index = 0; index < chunk.getRecordCount(); index++) {
            String line = chunk.getText(index).strip();
            Matcher edge = EDGE.matcher(line);
            boolean isEdge = edge.matches();
            if (chunk.getLineNumber(index) <= skippedLineCount
                    || line.isEmpty()
                    || (!isEdge && chunk.isComment(index))) {
                continue;
            }
            if (chunk.isComment(index)) {
                throw chunk.createAmbiguousCommentError(index);
            }
            var ids = new Row(chunk.linePrefix(), chunk.getLineNumber(index), isEdge ? splitIds(edge) : new String[0]);
            if (ids.fields().length != 2) {
                throw ids.createError("expected two ids and a dictionary, as NetworkX writes an edge, found "
                        + Row.quoteText(line) + ".");
            }
            consumer.accept(ids, parseDictionary(ids, edge.group(3)));
        }
    }

    private static Map<String, String> parseDictionary(Row ids, String text) {
        try {
            return PythonDictionary.parseEntries(text);
        } catch (IllegalArgumentException exception) {
            throw ids.createError(Row.quoteText(text) + " is not a Python dictionary.");
        }
    }

    /** An edge without a weight has weight 1, as in NetworkX's algorithms. */
    private Row createRow(Row ids, Map<String, String> entries) {
        String[] fields = new String[columnNames.size()];
        for (int column = 0; column < fields.length; column++) {
            String name = columnNames.get(column);
            fields[column] = column < 2
                    ? ids.getField(column)
                    : entries.getOrDefault(name, name.equals(GraphSchema.WEIGHT) ? "1" : "");
        }
        return new Row(ids.positionPrefix(), ids.position(), fields);
    }
}
