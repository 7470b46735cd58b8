package io.tickgraph.results;

import io.tickgraph.graph.table.FormulaEscape;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Writes UTF-8 CSV with a header, LF line ends and RFC 4180 quoting. */
public final class CsvWriter implements AutoCloseable {
    private static final Pattern SPECIAL_CHARACTER = Pattern.compile("[\",\r\n#]");
    private static final int BUFFER_LENGTH = 1 << 16;

    private final OutputStream output;
    private final StringBuilder buffer = new StringBuilder();

    public CsvWriter(Path file, List<String> columnNames) throws IOException {
        output = Files.newOutputStream(file);
        columnNames.forEach(name -> writeEncoded(encodeText(name)));
        endRow();
    }

    /** Returns {@code text} as a CSV field. Empty text is quoted, because an empty field is a missing value. */
    public static String encodeText(String text) {
        String escaped = FormulaEscape.escapeText(text);
        return text.isEmpty() || SPECIAL_CHARACTER.matcher(text).find()
                ? '"' + escaped.replace("\"", "\"\"") + '"'
                : escaped;
    }

    public void writeLong(long value) {
        buffer.append(value).append(',');
    }

    /** Writes a number or a result of {@link #encodeText}. */
    public void writeEncoded(String field) {
        buffer.append(field).append(',');
    }

    public void endRow() throws IOException {
        buffer.setCharAt(buffer.length() - 1, '\n');
        if (buffer.length() >= BUFFER_LENGTH) {
            flush();
        }
    }

    void flush() throws IOException {
        output.write(buffer.toString().getBytes(StandardCharsets.UTF_8));
        buffer.setLength(0);
    }

    @Override
    public void close() throws IOException {
        try (output) {
            if (!buffer.isEmpty()) {
                flush();
            }
        }
    }
}
