package io.tickgraph.graph.importer;

import io.tickgraph.graph.GraphOrigin;
import io.tickgraph.graph.table.InputFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/** Describes an import by its command-line options. It omits {@code --shards}, which does not affect any result. */
final class ImportOrigin {
    private final List<String> arguments = new ArrayList<>();

    private ImportOrigin(ImportOptions options, ImportFormat format) {
        addOption("--format", format.getOptionValue());
        addFlag(options.directed, "--directed", "--undirected");
        addOption("--source-column", options.sourceColumn);
        addOption("--target-column", options.targetColumn);
        addOption("--weight-column", options.weightColumn);
        addOption("--weight-scale", options.weightScale == 1 ? null : options.weightScale);
        addOption("--layer-column", options.layerColumn);
        addFlag(options.storesLayerFirst, "--layer-first");
        options.edgeAttributeColumns.forEach(column -> addOption("--edge-attributes", column));
        options.edgeCategoricalColumns.forEach(column -> addOption("--edge-categorical", column));
        addOption("--delimiter", options.delimiter);
        addOption("--encoding", options.encoding.equals(StandardCharsets.UTF_8) ? null : options.encoding);
        addFlag(options.hasHeader, "--header", "--no-header");
        addOption("--skip-lines", options.skippedLineCount == 0 ? null : options.skippedLineCount);
        addFlag(options.usesDecimalComma, "--decimal-comma", "--decimal-point");
        addFlag(options.hasEscapedFormulas, "--escaped-formulas");
        addFlag(options.hasMultilineFields, "--multiline-fields");
        addOption("--ids", options.idType);
        addOption("--id-column", options.idColumn);
        options.attributeColumns.forEach(column -> addOption("--attributes", column));
        options.categoricalColumns.forEach(column -> addOption("--categorical", column));
        addOption("--missing-value", options.missingValue);
        addOption("--similar-labels", options.similarLabels == SimilarLabels.REFUSE ? null : options.similarLabels);
        addOption("--partition-by", options.partitionColumn); // It imports its column even if --attributes omits it.
    }

    /** Reads every input file to hash it. */
    static GraphOrigin describeImport(
            ImportOptions options, ImportFormat format, List<Path> edgeFiles, List<Path> peopleFiles)
            throws IOException {
        var inputs = new ArrayList<>(List.of(describeTable("edges", edgeFiles)));
        if (!peopleFiles.isEmpty()) {
            inputs.add(describeTable("people", peopleFiles));
        }
        return new GraphOrigin("import", new ImportOrigin(options, format).arguments, inputs);
    }

    private static GraphOrigin.InputTable describeTable(String role, List<Path> files) throws IOException {
        MessageDigest digest = DigestUtils.getSha256Digest();
        for (Path file : files) {
            DigestUtils.updateDigest(digest, file);
        }
        return new GraphOrigin.InputTable(
                role,
                InputFiles.getFileName(files.getFirst()),
                files.size(),
                HexFormat.of().formatHex(digest.digest()));
    }

    private void addOption(String name, @Nullable Object value) {
        if (value != null) {
            arguments.add(name + "="
                    + (value instanceof Enum<?> choice ? choice.name().toLowerCase(Locale.ROOT) : value));
        }
    }

    private void addFlag(boolean isSet, String name) {
        if (isSet) {
            arguments.add(name);
        }
    }

    private void addFlag(@Nullable Boolean value, String nameIfTrue, String nameIfFalse) {
        if (value != null) {
            arguments.add(value ? nameIfTrue : nameIfFalse);
        }
    }
}
