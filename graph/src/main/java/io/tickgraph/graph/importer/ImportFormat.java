package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.table.InputFiles;
import io.tickgraph.graph.table.LineReader;
import io.tickgraph.graph.table.Row;
import io.tickgraph.graph.table.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The supported edge file formats. */
public enum ImportFormat {
    CSV,
    PARQUET,
    SNAP,
    SOCIOPATTERNS,
    EPIHIPER,
    MATRIX_MARKET,
    METIS,
    GRAPHALYTICS;

    /** Returns the value of {@code --format} that selects this format. */
    String getOptionValue() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Returns whether the format defines the ids as 1..n, and has no columns to select. */
    boolean hasFixedLayout() {
        return this == METIS || this == MATRIX_MARKET;
    }

    public static ImportFormat parseFormat(String text) {
        return Arrays.stream(values())
                .filter(format -> format.getOptionValue().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("--format " + Row.quoteText(text) + " is not one of "
                        + Arrays.stream(values())
                                .map(ImportFormat::getOptionValue)
                                .collect(Collectors.joining(", "))
                        + ". The format csv also reads tab-separated and space-separated text."));
    }

    /** Returns the format that the content of {@code input} declares, else {@code requested}, else one by file name. */
    static ImportFormat resolveFormat(TextFile input, @Nullable ImportFormat requested) throws IOException {
        Path file = input.path();
        String firstLine = InputFiles.isParquet(file)
                ? ""
                : LineReader.readFirstLine(input).toLowerCase(Locale.ROOT);
        ImportFormat declared = null;
        if (InputFiles.isParquet(file)) {
            declared = PARQUET;
        } else if (firstLine.matches("%+ ?matrixmarket.*")) {
            declared = MATRIX_MARKET;
        } else if (firstLine.startsWith("{")) {
            declared = EPIHIPER;
        }
        if (declared != null) {
            checkInput(
                    requested == null || requested == declared,
                    "%s starts like a file in the format %s. Omit --format, or set it to %2$s.",
                    file,
                    declared.getOptionValue());
            return declared;
        }
        ImportFormat format = requested != null
                ? requested
                : switch (getExtension(file)) {
                    case "parquet" -> PARQUET;
                    case "mtx" -> MATRIX_MARKET;
                    case "graph", "metis", "mgraph" -> METIS;
                    case "e" -> GRAPHALYTICS;
                    // In these formats, a line with # is no comment, and not every row is an edge.
                    case "lgl", "tgf" ->
                        throw new InvalidInputException(file + " has the extension of the unsupported format "
                                + getExtension(file).toUpperCase(Locale.ROOT)
                                + ". Convert it to an edge list, or set --format csv if it is one.");
                    default -> firstLine.matches("# ?(un)?directed\\b.*") ? SNAP : CSV;
                };
        checkInput(
                format != PARQUET,
                "%s is not a Parquet file: it does not start with PAR1. Set --format to its format.",
                file);
        return format;
    }

    private static String getExtension(Path file) {
        String name =
                InputFiles.getFileName(file).toLowerCase(Locale.ROOT).replaceFirst("((?<=\\.e)\\.\\d+)?(\\.gz)?$", "");
        return name.contains(".") ? name.substring(name.lastIndexOf('.') + 1) : "";
    }
}
