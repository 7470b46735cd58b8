package io.tickgraph.scenario;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter;
import java.nio.file.Path;
import java.util.List;
import org.tomlj.Toml;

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

    /** Splits a key path as in {@code --set}, in which an element may also be {@code *}. Errors refer to {@code source}. */
    public static List<String> parseKeyPath(String pattern, Parameter source) {
        String key = pattern.replace("[*]", ".*").replaceAll("(?<=\\.)\\*(?=[.\\[]|$)", "'*'");
        try {
            return KeyOverride.parseArgument(key + "=0").keyPath();
        } catch (InvalidInputException exception) {
            throw source.createError("invalid key path: " + exception.getMessage());
        }
    }

    public static String formatKeyPath(List<String> path) {
        return Toml.joinKeyPath(path);
    }

    /** Refuses the first key that was not read. */
    public void checkAllKeysRead() {
        root.checkAllKeysRead((_, _) -> false);
    }
}
