package io.tickgraph.graph.table;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ReaderInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A plain or gzipped text file.
 *
 * @param hasEscapedFormulas whether its fields were written with {@link FormulaEscape}
 * @param hasMultilineFields whether a quoted field may contain line breaks
 * @param text the content if it is in memory; {@code path} is then empty
 */
public record TextFile(
        Path path,
        Charset encoding,
        boolean hasEscapedFormulas,
        boolean hasMultilineFields,
        @Nullable String text) {
    public TextFile(Path path, Charset encoding, boolean hasEscapedFormulas, boolean hasMultilineFields) {
        this(path, encoding, hasEscapedFormulas, hasMultilineFields, null);
    }

    static TextFile ofText(String text, boolean hasMultilineFields) {
        return new TextFile(Path.of(""), StandardCharsets.UTF_8, false, hasMultilineFields, text);
    }

    /** Returns the content as UTF-8. A byte sequence that is invalid in {@code encoding} decodes as U+FFFD. */
    InputStream openUtf8Stream() throws IOException {
        if (text != null) {
            return new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
        }
        boolean isCompressed = InputFiles.isGzip(path);
        InputStream fileStream = Files.newInputStream(path);
        try {
            // The JDK's GZIPInputStream treats a corrupt header of a later member as the end of the file.
            InputStream content = isCompressed
                    ? GzipCompressorInputStream.builder()
                            .setInputStream(new BufferedInputStream(fileStream, 1 << 16))
                            .setDecompressConcatenated(true)
                            .get()
                    : fileStream;
            return encoding.equals(StandardCharsets.UTF_8)
                    ? content
                    : ReaderInputStream.builder()
                            .setReader(new InputStreamReader(content, encoding))
                            .setCharset(StandardCharsets.UTF_8)
                            .get();
        } catch (IOException exception) {
            fileStream.close();
            throw exception;
        }
    }
}
