package io.tickgraph.engine.scenario;

import io.tickgraph.api.Parameter;
import java.nio.file.Path;

/** A TOML file of another command that names a scenario and overrides its keys, as a sweep file does. */
public final class StudyFile {
    private final TrackedParameter root;
    private final SweepFile parser;

    public StudyFile(Path file) {
        root = SweepFile.readRoot(file);
        parser = new SweepFile(file.resolveSibling(""));
    }

    public Parameter getRoot() {
        return root;
    }

    /** Returns the scenario of the key {@code scenario} with the overrides of the table {@code set}. */
    public Scenario readScenario() {
        return parser.readBaseScenario(root);
    }

    /** Returns the file that {@code path} names, relative to this file. */
    public Path resolvePath(Parameter path) {
        return parser.resolvePath(path);
    }

    public String readText(Parameter path) {
        return ScenarioFiles.readText(resolvePath(path));
    }

    /** Refuses the first key that was not read. */
    public void checkAllKeysRead() {
        root.checkAllKeysRead((_, _) -> false);
    }
}
