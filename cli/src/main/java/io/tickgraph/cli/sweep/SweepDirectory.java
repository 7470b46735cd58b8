package io.tickgraph.cli.sweep;

import io.tickgraph.results.ManifestFile;
import io.tickgraph.results.OutputDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Guards the files at the top of a sweep's output directory. */
final class SweepDirectory {
    static final String REPORT_FILE_NAME = "report.html";
    static final String RUN_IDS_FILE_NAME = "cluster-runs.csv";

    /** Release 0.1.0 wrote these files without a manifest. */
    private static final Set<String> FIRST_RELEASE_NAMES =
            Set.of("sweep.csv", "runs.csv", "summary.csv", REPORT_FILE_NAME);

    private final OutputDirectory output;
    private final String title;
    private final Set<String> newFileNames = new HashSet<>(FIRST_RELEASE_NAMES);

    /** Refuses a directory in which the sweep would replace a file that no sweep wrote. */
    SweepDirectory(OutputDirectory output, String title, SweepModels models) throws IOException {
        this.output = output;
        this.title = title;
        newFileNames.add(RUN_IDS_FILE_NAME);
        models.getHubTable().ifPresent(_ -> newFileNames.add(HubTable.FILE_NAME));
        models.getBreakdownTable().ifPresent(_ -> newFileNames.add(BreakdownTable.FILE_NAME));
        models.listTableFileNames().stream()
                .filter(name -> name.endsWith(".csv"))
                .forEach(name -> newFileNames.add(MergedTables.FILE_PREFIX + name));
        if (output.readPublishedManifest().isEmpty() && hasRunTable()) {
            newFileNames.removeAll(FIRST_RELEASE_NAMES);
        }
        output.checkFilesOwned(newFileNames);
    }

    /** Returns the name of the sweep in its report and in the names of its runs. */
    String getTitle() {
        return title;
    }

    Path getStagingDirectory() {
        return output.getStagingDirectory();
    }

    /** Checks the files again, since a user may have created one during the sweep. */
    void commitFiles(ManifestFile manifest) throws IOException {
        output.checkFilesOwned(newFileNames);
        output.commitFiles(manifest);
    }

    private boolean hasRunTable() throws IOException {
        Path file = output.getPath().resolve("runs.csv");
        if (!Files.isRegularFile(file)) {
            return false;
        }
        try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
            return lines.findFirst().orElse("").endsWith(",replicate,seed,fork_tick,directory");
        }
    }
}
