package io.tickgraph.graph.importer;

import io.tickgraph.graph.table.Delimiter;
import io.tickgraph.graph.table.TextFile;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The options of {@code graph import}. A null value is inferred from the input. A column is a header name or a position
 * counted from 1.
 */
public final class ImportOptions {
    /** The value of {@link #weightColumn} or {@link #layerColumn} that omits the attribute. */
    static final String NO_COLUMN = "none";

    public final List<Path> edgePaths;
    public final Path outputDirectory;
    public List<Path> peoplePaths = List.of();
    public @Nullable ImportFormat format;
    public @Nullable Boolean directed;
    public @Nullable Delimiter delimiter;
    public Charset encoding = StandardCharsets.UTF_8;
    public boolean hasEscapedFormulas;
    public boolean hasMultilineFields;
    public int skippedLineCount;
    public @Nullable Boolean hasHeader;
    public @Nullable IdType idType;
    public @Nullable String sourceColumn;
    public @Nullable String targetColumn;
    public @Nullable String weightColumn;
    public @Nullable String layerColumn;
    public boolean storesLayerFirst;

    /** The further columns of the edges to import. */
    public List<String> edgeAttributeColumns = List.of();

    /** Likewise, for columns that are categorical even if they hold numbers. */
    public List<String> edgeCategoricalColumns = List.of();

    public double weightScale = 1;
    public @Nullable Boolean usesDecimalComma;
    public SimilarLabels similarLabels = SimilarLabels.REFUSE;
    public @Nullable String idColumn;

    /** The columns of the people table to import; empty for all. */
    public List<String> attributeColumns = List.of();

    /** The columns of the people table that are categorical even if they hold numbers. */
    public List<String> categoricalColumns = List.of();

    /** Replaces absent values of numeric attributes; if null, an absent value is an error. */
    public @Nullable Long missingValue;

    public @Nullable String partitionColumn;
    public @Nullable Integer shardCount;
    public @Nullable Path temporaryDirectory;

    public ImportOptions(List<Path> edgePaths, Path outputDirectory) {
        this.edgePaths = List.copyOf(edgePaths);
        this.outputDirectory = outputDirectory;
    }

    TextFile toTextFile(Path path) {
        return new TextFile(path, encoding, hasEscapedFormulas, hasMultilineFields);
    }

    boolean hasEdgeAttributes() {
        return !edgeAttributeColumns.isEmpty() || !edgeCategoricalColumns.isEmpty();
    }

    /** Returns the direction that the user chose, or {@code formatDefault}. */
    boolean isDirected(boolean formatDefault) {
        return directed == null ? formatDefault : directed;
    }
}
