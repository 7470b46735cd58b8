package io.tickgraph.scenario;

import io.tickgraph.api.InvalidInputException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Applies overrides and replaces each file reference in {@code [model]} by content or, for a jar, by its hash. */
final class ScenarioResolver {
    static final String FILE_SUFFIX = "_file";

    private final Set<String> inlinedPaths;
    private final StoredHistory history;
    private Node.Table root;
    private byte[] modelJar;

    ScenarioResolver(Node.Table root, List<String> inlinedPaths, byte[] modelJar, StoredHistory history) {
        this.history = history;
        this.root = root;
        this.inlinedPaths = new TreeSet<>(inlinedPaths);
        this.modelJar = modelJar;
    }

    /** A null directory refuses the file references of the scenario or of the overrides. */
    Scenario resolveScenario(@Nullable Path baseDirectory, List<String> overrides, @Nullable Path overrideDirectory) {
        List<KeyOverride> parsedOverrides =
                overrides.stream().map(KeyOverride::parseArgument).toList();
        var directories = new Directories(baseDirectory, overrideDirectory);
        // Files are inlined before each override, because it may address a key inside one.
        inlineModelFiles(directories);
        for (KeyOverride override : parsedOverrides) {
            root = override.applyTo(root);
            inlineModelFiles(directories);
        }
        if (root.entries().get("model") instanceof Node.Table model
                && model.entries().containsKey("jar")) {
            Node jar = model.entries().get("jar");
            modelJar = directories.readReference(
                    jar, "model.jar", file -> ScenarioFiles.readBytes(file, ScenarioFiles.MAX_JAR_BYTES));
            var hash = new Node.Scalar(ScenarioFiles.computeSha256(modelJar), jar.location());
            root = root.withEntry("model", model.withoutEntry("jar").withEntry(Scenario.JAR_HASH_KEY, hash));
        }
        removeReplacedClass(parsedOverrides);
        return new Scenario(root, List.copyOf(inlinedPaths), modelJar, history);
    }

    /** In a jar, {@code class} takes precedence over {@code name}, so an override of only the name must remove it. */
    private void removeReplacedClass(List<KeyOverride> overrides) {
        List<List<String>> keyPaths =
                overrides.stream().map(KeyOverride::keyPath).toList();
        if (keyPaths.contains(List.of("model", "name"))
                && !keyPaths.contains(List.of("model", "class"))
                && root.entries().get("model") instanceof Node.Table model
                && model.entries().containsKey(Scenario.JAR_HASH_KEY)) {
            root = root.withEntry("model", model.withoutEntry("class"));
        }
    }

    private void inlineModelFiles(Directories directories) {
        Node model = root.entries().get("model");
        if (model != null) {
            root = root.withEntry("model", inlineFiles(model, "model", false, directories));
        }
    }

    /** Within the content of a file, only an override refers to another file. */
    private Node inlineFiles(Node node, String path, boolean isParentInlined, Directories directories) {
        boolean isInlined = isParentInlined || inlinedPaths.contains(path);
        return switch (node) {
            case Node.Scalar _ -> node;
            case Node.Table table -> inlineTable(table, path, isInlined, directories);
            case Node.Array array -> {
                var elements = new ArrayList<Node>();
                for (Node element : array.elements()) {
                    elements.add(inlineFiles(
                            element, TrackedParameter.appendIndex(path, elements.size()), isInlined, directories));
                }
                yield new Node.Array(elements, array.location());
            }
        };
    }

    private Node inlineTable(Node.Table table, String path, boolean isInlined, Directories directories) {
        var entries = new TreeMap<String, Node>();
        // Keys ascend, so X is visited before X_file, which then replaces it.
        table.entries().forEach((key, value) -> {
            String keyPath = TrackedParameter.appendKey(path, key);
            if (!key.endsWith(FILE_SUFFIX) || (isInlined && !KeyOverride.isOverride(value))) {
                entries.put(key, inlineFiles(value, keyPath, isInlined, directories));
                return;
            }
            String contentKey = key.substring(0, key.length() - FILE_SUFFIX.length());
            if (entries.containsKey(contentKey) && !KeyOverride.isOverride(value)) {
                throw value.createError(path + " has both '" + key + "' and '" + contentKey + "'. Remove one.");
            }
            entries.put(contentKey, directories.readReference(value, keyPath, ScenarioResolver::parseFile));
            inlinedPaths.add(TrackedParameter.appendKey(path, contentKey));
        });
        return new Node.Table(entries, table.location());
    }

    private static Node parseFile(Path file) {
        String text = ScenarioFiles.readText(file);
        String name = file.toString().toLowerCase(Locale.ROOT);
        IntFunction<String> lineToLocation = line -> file + ":" + line;
        if (name.endsWith(".json")) {
            return JsonNodes.parseJson(text, lineToLocation);
        }
        return name.endsWith(".toml")
                ? TomlNodes.parseToml(text, lineToLocation)
                : new Node.Scalar(text, file.toString());
    }

    private record Directories(
            @Nullable Path scenarioDirectory, @Nullable Path overrideDirectory) {
        <T> T readReference(Node reference, String keyPath, Function<Path, T> reader) {
            Path directory = KeyOverride.isOverride(reference) ? overrideDirectory : scenarioDirectory;
            if (directory == null) {
                throw reference.createError(
                        keyPath + ": a scenario that is not read from a file cannot refer to files");
            }
            if (!(reference instanceof Node.Scalar scalar && scalar.value() instanceof String name)) {
                throw reference.createError(keyPath + ": expected a file path as a string");
            }
            try {
                return reader.apply(directory.resolve(name));
            } catch (InvalidInputException | InvalidPathException exception) {
                throw new InvalidInputException(
                        reference.location() + ": " + keyPath + ": " + exception.getMessage(), exception);
            }
        }
    }
}
