package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ArchiveSource;
import io.tickgraph.cli.client.RunResults;
import io.tickgraph.cli.client.RunSource;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.results.ManifestFile;
import io.tickgraph.results.ProgressListener;
import io.tickgraph.results.TableColumn;
import io.tickgraph.server.api.RestoreRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tickgraph export}. */
@Command(
        name = "export",
        description = {
            "Write the state of every vertex at a committed tick.",
            "A tick without a snapshot is recomputed from the nearest earlier one."
        })
public final class ExportCommand extends RunReadingCommand {
    @Option(names = "--tick", required = true, paramLabel = "T", description = "A committed tick, or its date.")
    private String tickOrDate;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "A .csv or .parquet file.")
    private Path outputFile;

    @Option(names = "--print-columns", description = "Print the names and types of the columns as JSON.")
    private boolean printsColumns;

    @Option(
            names = "--execute-jar",
            description =
                    "Execute the run's jar here: to recompute a tick of an archive, or for the columns of a run of release 0.1.0 or 0.2.0.")
    private boolean executesJar;

    @Override
    void readArchive(ArchiveSource archive) throws IOException {
        if (archive.hasSnapshot(parseTick(archive, archive.getRunId()))) {
            readRun(archive, archive.getRunId());
            return;
        }
        archive.checkJarAllowed(executesJar, "The recomputation of a tick without a snapshot");
        RunResults.checkExportFile(outputFile);
        System.err.println("The archive has no snapshot of this tick, so a local cluster recomputes it");
        Path clusterDirectory = outputFile.toAbsolutePath().resolveSibling(".cluster-" + outputFile.getFileName());
        try (var local = TemporaryCluster.startCluster(clusterDirectory, TemporaryCluster.SINGLE_WORKER)) {
            local.deleteOnClose();
            var request = new RestoreRequest(
                    UUID.randomUUID().toString(), archive.getUrl().text(), true, null, null, null, null);
            readRun(
                    local.getClient(),
                    RestoreCommand.restoreRun(local.getClient(), request).runId());
        }
    }

    private int parseTick(RunSource source, long runId) throws IOException {
        return RunResults.readScenario(source, runId).parseTick("--tick", tickOrDate);
    }

    @Override
    void readRun(RunSource source, long runId) throws IOException {
        int tick = parseTick(source, runId);
        try (ProgressBar download = ProgressBar.createForBytes("download");
                ProgressBar write = ProgressBar.createForPeople("write")) {
            ProgressBar recomputation = ProgressBar.createForTicks("recompute");
            Set<String> shownReasons = new HashSet<>(Set.of(""));
            ProgressListener writeListener = showAfterDownload(download, write);
            List<TableColumn> columns = new RunResults(source, runId, executesJar)
                    .exportState(tick, outputFile, download::setProgress, writeListener, snapshot -> {
                        if (snapshot.ready()) {
                            recomputation.close();
                        } else if (shownReasons.add(snapshot.reason())) {
                            recomputation.printMessage("Waiting: " + snapshot.reason());
                        } else if (snapshot.recomputedTick() >= 0) {
                            recomputation.setProgress(snapshot.recomputedTick(), tick);
                        }
                    });
            if (printsColumns) {
                System.out.println(ManifestFile.formatColumns(columns));
            }
        }
    }

    private static ProgressListener showAfterDownload(ProgressBar download, ProgressBar write) {
        return (rowCount, totalCount) -> {
            download.close();
            write.setProgress(rowCount, totalCount);
        };
    }
}
