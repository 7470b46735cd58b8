package io.tickgraph.results.verify;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.results.ManifestFile;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.ResultDirectory;
import io.tickgraph.results.ResultLayout;
import io.tickgraph.results.ResultSelection;
import io.tickgraph.results.StateFile;
import io.tickgraph.scenario.OutputFormat;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A result directory, read as the inputs and the layout from which its files can be written again.
 *
 * @param fileNames the regular files in {@code directory}. A name from the manifest is opened only if it is among them
 */
public record StoredResults(Path directory, ManifestFile manifest, List<String> fileNames) {
    public static StoredResults readDirectory(Path directory) throws IOException {
        checkInput(Files.isDirectory(directory), "%s is neither a run id nor a directory", directory);
        Path path = directory.resolve(ManifestFile.FILE_NAME);
        ManifestFile manifest = ManifestFile.readFile(path, "Restore it, or download the results again.")
                .orElseThrow(
                        () -> new InvalidInputException(
                                path
                                        + " is missing. Expected the results of one run; those of a sweep are in its runs/* directories."));
        manifest.checkReadable(path);
        List<String> fileNames = ResultDirectory.listFileNames(directory).stream()
                .filter(name -> Files.isRegularFile(directory.resolve(name)))
                .toList();
        return new StoredResults(directory, manifest, fileNames);
    }

    Path getManifestPath() {
        return directory.resolve(ManifestFile.FILE_NAME);
    }

    Graph loadGraph(Path graphDirectory) {
        return Graph.loadWithContent(graphDirectory, manifest.getGraphHash(), manifest.parseGraphOrigin());
    }

    public Provenance readProvenance(GraphManifest graph) {
        NavigableMap<Integer, Scenario> scenarios = manifest.parseLineage();
        var jarsByName = new HashMap<String, byte[]>();
        scenarios.replaceAll((_, scenario) -> ResultDirectory.findJarFileName(scenario)
                .map(name -> scenario.withModelJar(jarsByName.computeIfAbsent(
                        name, _ -> attachJar(scenario, name).getModelJar())))
                .orElse(scenario));
        return Provenance.createForLineage(graph, scenarios);
    }

    /**
     * Selects the files by their names, because a manifest lists no state file, and that of release 0.1.0 no file at all.
     *
     * @param maxTick the final tick of the run's scenario
     */
    ResultLayout readLayout(Set<String> tableNames, int maxTick) {
        int finalTick = manifest.parseFinalTick(maxTick);
        int firstTick = manifest.parseFirstTick(finalTick);
        var tables = new ArrayList<ResultLayout.Tables>();
        for (String tableName : tableNames) {
            listFormats(tableName).stream()
                    .collect(Collectors.groupingBy(format ->
                            manifest.parseLastSourceTick(ResultSelection.formatFileName(tableName, format), maxTick)))
                    .forEach((lastSourceTick, formats) -> tables.add(new ResultLayout.Tables(
                            new ResultSelection(tableName, formats, firstTick, finalTick), lastSourceTick)));
        }
        var ticksByStateFileName = new HashMap<String, Integer>();
        for (String name : fileNames) {
            StateFile.parseTick(name)
                    .filter(tick -> tick <= maxTick)
                    .ifPresent(tick -> ticksByStateFileName.put(name, tick.intValue()));
        }
        return new ResultLayout(firstTick, finalTick, tables, ticksByStateFileName);
    }

    /** Returns the formats in which the directory has the output table {@code tableName}. */
    List<OutputFormat> listFormats(String tableName) {
        return Stream.of(OutputFormat.values())
                .filter(format -> fileNames.contains(ResultSelection.formatFileName(tableName, format)))
                .toList();
    }

    List<String> listTableFileNames() {
        return fileNames.stream().filter(ResultDirectory::isTableFileName).toList();
    }

    /** Returns whether the manifest or the file's name presents it as a result. */
    boolean isClaimedAsResult(String fileName) {
        return manifest.getFileNames().contains(fileName)
                || StateFile.parseTick(fileName).isPresent();
    }

    private Scenario attachJar(Scenario scenario, String fileName) {
        checkInput(
                fileNames.contains(fileName),
                "it lacks the model jar. Copy the jar with SHA-256 %s to %s/%s.",
                scenario.getModelJarSha256().orElseThrow(),
                directory,
                fileName);
        return scenario.withModelJar(directory.resolve(fileName));
    }
}
