package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.RunResults;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.engine.results.ManifestFile;
import io.tickgraph.engine.results.ProgressListener;
import io.tickgraph.engine.results.TableColumn;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code tickgraph export}. */
@Command(
        name = "export",
        description = {
            "Write the state of every vertex at a committed tick.",
            "A tick without a snapshot is recomputed from the nearest earlier one."
        })
public final class ExportCommand extends ExistingRunCommand {
    @Option(names = "--tick", required = true, paramLabel = "T", description = "A committed tick, or its date.")
    private String tickOrDate;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "A .csv or .parquet file.")
    private Path outputFile;

    @Option(names = "--print-columns", description = "Print the names and types of the columns as JSON.")
    private boolean printsColumns;

    @Option(
            names = "--execute-jar",
            description = "Execute the jar of a run of release 0.1.0 or 0.2.0 here, instead of on a coordinator.")
    private boolean executesJar;

    @Override
    int executeCommand(ClusterClient client) throws IOException {
        int tick = parseTick(client, tickOrDate);
        try (ProgressBar download = ProgressBar.createForBytes("download");
                ProgressBar write = ProgressBar.createForPeople("write")) {
            ProgressBar recomputation = ProgressBar.createForTicks("recompute");
            Set<String> shownReasons = new HashSet<>(Set.of(""));
            ProgressListener writeListener = showAfterDownload(download, write);
            List<TableColumn> columns = new RunResults(client, runId, executesJar)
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
        return ExitCode.OK;
    }

    private static ProgressListener showAfterDownload(ProgressBar download, ProgressBar write) {
        return (rowCount, totalCount) -> {
            download.close();
            write.setProgress(rowCount, totalCount);
        };
    }
}
