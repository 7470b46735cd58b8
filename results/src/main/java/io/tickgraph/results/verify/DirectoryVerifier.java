package io.tickgraph.results.verify;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.spill.SpillDirectory;
import io.tickgraph.reference.ModelFailureException;
import io.tickgraph.results.ManifestFile;
import io.tickgraph.results.OutputTables;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.ResultDirectory;
import io.tickgraph.results.ResultLayout;
import io.tickgraph.results.ResultRows;
import io.tickgraph.results.RunDetails;
import io.tickgraph.results.RunFile;
import io.tickgraph.results.reference.LineageExecution;
import io.tickgraph.results.reference.ReferenceRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Verifies a result directory without a cluster. It checks each file against its recorded hash, then writes the same
 * files with the reference engine and compares them, which also reveals a file that was altered together with its hash.
 */
public final class DirectoryVerifier {
    private final StoredResults stored;
    private final Path directory;
    private final ManifestFile manifest;
    private final boolean executesJar;
    private final Consumer<String> messageListener;
    private final List<String> differences = new ArrayList<>();

    /** Receives each recomputed tick. */
    public interface TickListener {
        void reportTick(int tick, int lastTick);
    }

    /** If {@code differences} is empty, the files {@code comparedNames} have the values of the reference engine. */
    public record Report(List<String> differences, List<String> comparedNames, int firstTick, int finalTick) {}

    private DirectoryVerifier(StoredResults stored, boolean executesJar, Consumer<String> messageListener) {
        this.executesJar = executesJar;
        this.stored = stored;
        this.messageListener = messageListener;
        directory = stored.directory();
        manifest = stored.manifest();
    }

    /**
     * Changes nothing in {@code directory}.
     *
     * @param temporaryDirectory holds the recomputed files until this method returns
     * @param executesJar whether the user trusts the model jars in {@code directory}; otherwise their results are refused
     * @param messageListener receives each difference as soon as it is found, and notes on what is not verified
     * @throws InvalidInputException if the graph is another one, or intact results cannot be recomputed
     */
    public static Report verifyDirectory(
            Path directory,
            Path graphDirectory,
            Path temporaryDirectory,
            boolean executesJar,
            TickListener tickListener,
            Consumer<String> messageListener)
            throws IOException {
        var verifier = new DirectoryVerifier(StoredResults.readDirectory(directory), executesJar, messageListener);
        try (Graph graph = verifier.stored.loadGraph(graphDirectory);
                var scratch = new SpillDirectory(temporaryDirectory, ".tickgraph-verify-")) {
            verifier.checkHashes();
            return verifier.checkValues(graph, scratch.allocatePath(), tickListener);
        }
    }

    private void checkHashes() throws IOException {
        RunFile.findAlteration(directory, manifest.hasCurrentFormat()).ifPresent(this::addDifference);
        RunFile.listStateFileNames(directory).stream()
                .filter(name -> !stored.fileNames().contains(name))
                .forEach(name -> addDifference(directory + "/" + name + " is missing"));
        for (String name : new TreeSet<>(manifest.getFileNames())) {
            if (!stored.fileNames().contains(name)) {
                addDifference(directory + "/" + name + " is missing");
            } else if (!manifest.isIntact(directory.resolve(name))) {
                addDifference(directory.resolve(name) + " was altered: its SHA-256 is not the one in the manifest");
            }
        }
    }

    private Report checkValues(Graph graph, Path expectedDirectory, TickListener tickListener) throws IOException {
        try {
            ResultLayout layout = recomputeFiles(graph, expectedDirectory, tickListener);
            List<String> comparedNames = compareFiles(expectedDirectory);
            return new Report(List.copyOf(differences), comparedNames, layout.firstTick(), layout.finalTick());
        } catch (InvalidInputException | ModelFailureException exception) {
            String message = "Cannot recompute " + directory + ": " + exception.getMessage();
            if (differences.isEmpty() && exception instanceof InvalidInputException) {
                if (manifest.hasFileList()) {
                    addNote("Each file has the SHA-256 that the manifest lists");
                }
                throw new InvalidInputException(message, exception);
            }
            addDifference(message);
            return new Report(List.copyOf(differences), List.of(), 0, -1);
        }
    }

    private ResultLayout recomputeFiles(Graph graph, Path expectedDirectory, TickListener tickListener)
            throws IOException {
        Provenance provenance = stored.readProvenance(graph.getManifest());
        provenance.mapScenariosByFirstTick().values().stream()
                .flatMap(scenario -> ResultDirectory.findJarFileName(scenario).stream())
                .distinct()
                .forEach(this::checkJarTrusted);
        try (var execution = new LineageExecution(provenance, graph)) {
            Set<String> tableNames = OutputTables.listTableNames(execution.listModels());
            ResultLayout layout =
                    stored.readLayout(tableNames, provenance.scenario().getFinalTick());
            reportOmissions(tableNames, layout);
            int lastTick = layout.findLastRequiredTick();
            ReferenceRun.writeResults(
                    execution,
                    layout,
                    RunDetails.describeLocalRun("", "", "", List.of()),
                    expectedDirectory,
                    summary -> tickListener.reportTick(summary.tick(), lastTick));
            return layout;
        }
    }

    private void checkJarTrusted(String name) {
        if (!executesJar) {
            throw new InvalidInputException("that would execute the code in " + directory.resolve(name)
                    + " with your permissions. If you trust it, pass --execute-jar.");
        }
        addNote("Executing the code in " + directory.resolve(name));
    }

    private void reportOmissions(Set<String> tableNames, ResultLayout layout) {
        tableNames.stream()
                .filter(name -> stored.listFormats(name).isEmpty())
                .forEach(name -> addNote("The run's table " + name + " is not in " + directory));
        layout.tables().stream()
                .filter(tables -> tables.lastSourceTick() < layout.finalTick())
                .forEach(tables -> addNote(
                        "The table " + tables.selection().tableName() + " ends at tick " + tables.lastSourceTick()));
    }

    /** Returns the names of the compared tables' files. */
    private List<String> compareFiles(Path expectedDirectory) throws IOException {
        StoredResults expected = StoredResults.readDirectory(expectedDirectory);
        var comparedNames = new ArrayList<String>();
        for (String name : stored.listTableFileNames()) {
            if (!expected.fileNames().contains(name)) {
                reportUnexpectedFile(name);
            } else {
                comparedNames.add(name);
                compareFile(expectedDirectory.resolve(name), directory.resolve(name));
            }
        }
        expected.listTableFileNames().stream()
                .filter(name -> !comparedNames.contains(name)
                        && !manifest.getFileNames().contains(name))
                .forEach(name -> addDifference(directory.resolve(name) + " is missing"));
        manifest.listDifferingKeys(expected.manifest())
                .forEach(key ->
                        addDifference(stored.getManifestPath() + " differs from the recomputed results in " + key));
        if (!manifest.isGraphOriginConfirmedBy(expected.manifest())) {
            addNote("graph_origin is not verified: the given graph has the same content, but another origin");
        }
        if (!differences.isEmpty() && !manifest.hasCurrentFormat()) {
            addNote("Release 0.1.0 or 0.2.0 wrote these results. Neither recorded that tables downloaded during a run"
                    + " end early. 0.1.0 did not record a fork's parent, and its rt omits some seeded cases."
                    + " In these cases, download the results again with this release.");
        }
        return comparedNames;
    }

    /** The directory may also hold the user's own tables. */
    private void reportUnexpectedFile(String name) {
        if (stored.isClaimedAsResult(name)) {
            addDifference(directory.resolve(name) + " is not a result of the run that the manifest describes");
        } else {
            addNote(directory.resolve(name) + " is not a result file, and is not verified");
        }
    }

    private void compareFile(Path expectedFile, Path actualFile) throws IOException {
        if (Files.mismatch(expectedFile, actualFile) < 0) {
            return;
        }
        Optional<String> difference = TableComparison.findDifference(expectedFile, actualFile);
        // Releases encode the same Parquet values differently.
        if (difference.isPresent() || !ResultRows.isParquet(actualFile) || manifest.isFromThisRelease()) {
            addDifference(actualFile + " " + difference.orElse("has the expected values, but other bytes"));
        }
    }

    private void addDifference(String description) {
        differences.add(description);
        messageListener.accept(description);
    }

    private void addNote(String text) {
        messageListener.accept("Note: " + text);
    }
}
