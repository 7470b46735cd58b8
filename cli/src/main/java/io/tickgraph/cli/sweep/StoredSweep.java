package io.tickgraph.cli.sweep;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.results.ManifestFile;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.RunFile;
import io.tickgraph.results.verify.StoredResults;
import io.tickgraph.scenario.Sweep;
import io.tickgraph.scenario.SweepLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/** Records the {@link SweepLayout} in {@code sweep.json}, and reads a completed sweep for {@code continue_from}. */
record StoredSweep(GraphManifest graph) implements SweepLayout.Reader {
    private static final String MANIFEST_NAME = "sweep.json";
    private static final String LAYOUT_KEY = "layout";

    /** {@code runs} is indexed by group, variant and replicate. */
    static void recordLayout(Sweep sweep, List<List<List<SweepRun>>> runs, ManifestFile manifest) {
        var groups = new ArrayList<SweepLayout.Group>();
        for (Sweep.Group group : sweep.groups()) {
            var variants = new ArrayList<SweepLayout.Variant>();
            for (Sweep.Variant variant : group.variants()) {
                List<String> directories = runs.get(groups.size()).get(variants.size()).stream()
                        .map(run ->
                                RunStore.DIRECTORY_NAME + "/" + run.directory().getFileName())
                        .toList();
                variants.add(new SweepLayout.Variant(variant.name(), variant.gridValues(), directories));
            }
            groups.add(new SweepLayout.Group(group.gridValues(), variants));
        }
        var gridKinds = new LinkedHashMap<String, List<Parameter.Kind>>();
        sweep.gridKinds()
                .forEach((key, kinds) ->
                        gridKinds.put(key, kinds.stream().sorted().toList()));
        boolean awaitsThreshold = sweep.forkRule().isPresent()
                && runs.stream()
                        .flatMap(List::stream)
                        .flatMap(List::stream)
                        .anyMatch(run -> run.forkTick().isEmpty());
        manifest.setValue(
                LAYOUT_KEY,
                new SweepLayout(
                        gridKinds,
                        sweep.outputs().pooledKeys().stream().sorted().toList(),
                        awaitsThreshold,
                        groups));
    }

    @Override
    public SweepLayout readLayout(Path outputDirectory) {
        Path file = outputDirectory.resolve(MANIFEST_NAME);
        String advice = "Repeat the command of that sweep.";
        try {
            ManifestFile manifest = ManifestFile.readFile(file, advice)
                    .orElseThrow(() -> new InvalidInputException("continue_from: " + file
                            + " is missing. Expected the output directory of a completed sweep"));
            manifest.checkReadable(file);
            if (!manifest.getGraphHash().equals(graph.contentHash())) {
                throw new InvalidInputException(
                        "continue_from: the sweep in " + outputDirectory + " ran on another graph");
            }
            return manifest.findValue(LAYOUT_KEY, SweepLayout.class)
                    .orElseThrow(() -> new InvalidInputException("continue_from: " + file
                            + " is damaged, or release 0.3.0 or an earlier one wrote it. " + advice));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public Sweep.EarlierRun readRun(Path runDirectory) {
        try {
            Optional<String> damage = Files.isRegularFile(runDirectory.resolve(ManifestFile.FILE_NAME))
                    ? RunFile.findAlteration(runDirectory, true)
                    : Optional.of(runDirectory.resolve(ManifestFile.FILE_NAME) + " is missing");
            if (damage.isPresent()) {
                throw new InvalidInputException(
                        "continue_from: " + damage.get() + ". Repeat the command of that sweep.");
            }
            Provenance provenance = StoredResults.readDirectory(runDirectory).readProvenance(graph);
            return new Sweep.EarlierRun(
                    provenance.scenario(),
                    provenance
                            .mapScenariosByFirstTick()
                            .headMap(provenance.scenario().getFinalTick(), true));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
