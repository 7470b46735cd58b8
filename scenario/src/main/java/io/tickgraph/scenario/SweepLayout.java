package io.tickgraph.scenario;

import io.tickgraph.api.Parameter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The runs of a completed sweep and their labels, as a later sweep needs them to continue it. The components are those of
 * {@link Sweep}.
 *
 * @param awaitsThreshold whether a run has ended before the threshold of {@code [fork]}
 */
public record SweepLayout(
        Map<String, List<Parameter.Kind>> gridKinds,
        List<String> pooledKeys,
        boolean awaitsThreshold,
        List<Group> groups) {
    public record Group(Map<String, String> gridValues, List<Variant> variants) {}

    /** {@code directories} has each replicate's, relative to the sweep's output directory. */
    public record Variant(String name, Map<String, String> gridValues, List<String> directories) {}

    /** Reads a completed sweep. Both methods throw {@link io.tickgraph.api.InvalidInputException}. */
    public interface Reader {
        SweepLayout readLayout(Path outputDirectory);

        Sweep.EarlierRun readRun(Path runDirectory);
    }

    /** Returns the directories in the order of the rows of {@code runs.csv}. */
    List<String> listDirectories() {
        return groups.stream()
                .flatMap(group -> group.variants().stream())
                .flatMap(variant -> variant.directories().stream())
                .toList();
    }
}
