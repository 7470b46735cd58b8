package io.tickgraph.scenario;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter;
import java.math.BigDecimal;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tomlj.Toml;

/** Reads a sweep file and expands its grids. See docs/sweeps.md for the format. */
public final class SweepFile {
    private static final int MAX_RUN_COUNT = 100_000;
    private static final int MAX_VARIANT_COUNT = 10_000;
    private static final String SAMPLE_COLUMN = "sample";
    private static final String SEED_KEY = "seed";
    private static final String NAME_KEY = "model.name";
    private static final String CLASS_KEY = "model.class";
    private static final Set<String> SHARED_KEYS = Set.of(SEED_KEY, "ticks");
    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,9}");

    /** A key precedes the keys inside it, and array indexes ascend, so that each override finds what it extends. */
    private static final Comparator<String> KEY_ORDER = Comparator.comparing(key -> NUMBER.matcher(findTargetKey(key))
            .replaceAll(number -> "0".repeat(9 - number.group().length()) + number.group()));

    private final Path directory;
    private final Map<String, Set<Parameter.Kind>> gridKinds = new LinkedHashMap<>();
    private final Set<String> pooledKeys = new HashSet<>();
    private int variantCount;

    record GridPoint(Map<String, Parameter> values, Scenario scenario) {
        Map<String, String> formatLabels() {
            var labels = new LinkedHashMap<String, String>();
            values.forEach((key, value) -> labels.put(key, formatLabel(value)));
            return labels;
        }
    }

    SweepFile(Path directory) {
        this.directory = directory;
    }

    /** Paths in {@code file} are relative to its directory. Throws {@link InvalidInputException} with file and line. */
    public static Sweep readSweep(Path file, SweepLayout.Reader earlierSweeps) {
        TrackedParameter root = readRoot(file);
        var sweepFile = new SweepFile(file.resolveSibling(""));
        return root.get("continue_from").isPresent()
                ? sweepFile.parseContinuation(root, new SweepContinuation(sweepFile, root, earlierSweeps))
                : sweepFile.parseSweep(root);
    }

    /** Like {@link #readSweep(Path, SweepLayout.Reader)}, for a file without {@code continue_from}. */
    public static Sweep readSweep(Path file) {
        return new SweepFile(file.resolveSibling("")).parseSweep(readRoot(file));
    }

    /** Returns the sweep of a file that has only {@code base} and {@code samples}, which map key paths to TOML values. */
    public static Sweep createSampleSweep(Scenario base, List<Map<String, String>> samples) {
        return new SweepFile(Path.of(""))
                .parseSweep(
                        new TrackedParameter(Node.Table.createEmpty("")),
                        base,
                        samples.stream().map(SampleFile::createSample).toList());
    }

    static TrackedParameter readRoot(Path file) {
        return new TrackedParameter(TomlNodes.parseToml(ScenarioFiles.readText(file), line -> file + ":" + line));
    }

    Scenario readBaseScenario(Parameter root) {
        return applySettings(readScenario(root.get("scenario")), root.get("set"), Set.of());
    }

    private Sweep parseSweep(TrackedParameter root) {
        for (String key : List.of("members", "added_ticks")) {
            if (root.get(key).isPresent()) {
                throw root.get(key).createError("this key requires 'continue_from'");
            }
        }
        Parameter path = root.get("samples");
        return parseSweep(root, readBaseScenario(root), path.isPresent() ? readSamples(path) : List.of());
    }

    private Sweep parseSweep(TrackedParameter root, Scenario base, List<Parameter> samples) {
        int replicateCount = root.get("replicates").asIntIn(1, MAX_RUN_COUNT, 1);
        var groups = new ArrayList<Sweep.Group>();
        Optional<Sweep.ForkRule> forkRule = parseForkRule(root.get("fork"));
        for (GridPoint point : expandSamples(base, samples, root, replicateCount)) {
            Scenario parent = point.scenario();
            int forkTick = forkRule.orElse(null) instanceof Sweep.ForkAtTick
                    ? parent.parseTick(root.get("fork").get("tick"), parent.getFinalTick())
                    : 0;
            groups.add(new Sweep.Group(
                    point.formatLabels(), parent, forkTick, parseVariants(root.get("scenarios"), point)));
        }
        return createSweep(root, replicateCount, forkRule, groups, Optional.empty());
    }

    private Sweep parseContinuation(TrackedParameter root, SweepContinuation continuation) {
        int replicateCount =
                continuation.selectReplicateCount(root.get("replicates").asIntIn(1, MAX_RUN_COUNT, 1));
        return createSweep(
                root,
                replicateCount,
                Optional.empty(),
                continuation.expandGroups(),
                Optional.of(continuation.getDirectory()));
    }

    private Sweep createSweep(
            TrackedParameter root,
            int replicateCount,
            Optional<Sweep.ForkRule> forkRule,
            List<Sweep.Group> groups,
            Optional<Path> earlierDirectory) {
        checkLimit(root.get("replicates"), (long) replicateCount * variantCount, MAX_RUN_COUNT, "runs");
        var outputs = new SweepOutputs(
                pooledKeys,
                listNames(root.get("report_by")),
                Optional.of(root.get("hub"))
                        .filter(Parameter::isPresent)
                        .map(hub -> HubSettings.parseSettings(
                                hub, groups.getFirst().variants().size())));
        var sweep = new Sweep(
                replicateCount,
                forkRule,
                groups,
                listNames(root.get("report_counters")),
                gridKinds,
                outputs,
                root.get("keep_states").asBooleanOr(false),
                earlierDirectory);
        root.checkAllKeysRead((_, _) -> false);
        return sweep;
    }

    private Scenario readScenario(Parameter path) {
        if (!path.isPresent()) {
            throw path.createError("the key is missing; a sweep file names its scenario with scenario = \"FILE.toml\"");
        }
        return Scenario.readFile(resolvePath(path), List.of());
    }

    Path resolvePath(Parameter path) {
        try {
            return directory.resolve(path.asString());
        } catch (InvalidPathException exception) {
            throw path.createError("invalid path: " + exception.getReason());
        }
    }

    List<Sweep.Variant> parseVariants(Parameter entries, GridPoint parent) {
        if (entries.asList().isEmpty()) {
            variantCount++;
            return List.of(new Sweep.Variant("baseline", Map.of(), parent.scenario()));
        }
        var fixedKeys = new HashSet<>(SHARED_KEYS);
        fixedKeys.addAll(parent.values().keySet());
        var variants = new ArrayList<Sweep.Variant>();
        var names = new HashSet<String>();
        for (Parameter entry : entries.asList()) {
            String name = entry.get("name").asString();
            if (name.isBlank() || !names.add(name)) {
                throw entry.get("name").createError("expected a unique, non-empty name, found '" + name + "'");
            }
            checkLabelsKept(entry.get("set"), parent.values());
            checkLabelsKept(entry.get("grid"), parent.values());
            if (!variants.isEmpty()) {
                checkUniqueBaseline(
                        entry.get("grid"), entries.asList().getFirst().get("grid"));
            }
            Scenario scenario = applySettings(parent.scenario(), entry.get("set"), fixedKeys);
            List<GridPoint> points = expandGrid(scenario, entry.get("grid"), fixedKeys);
            variantCount += points.size();
            checkLimit(entry, variantCount, MAX_VARIANT_COUNT, "parameter combinations");
            points.forEach(point -> variants.add(new Sweep.Variant(name, point.formatLabels(), point.scenario())));
        }
        return variants;
    }

    /** Refuses a key that {@code baselineGrid} varies too, since differences are from its first point, not the equal one. */
    private static void checkUniqueBaseline(Parameter grid, Parameter baselineGrid) {
        for (String baselineKey : baselineGrid.getKeys()) {
            for (String key : grid.getKeys()) {
                if (findTargetKey(key).equals(findTargetKey(baselineKey))
                        && baselineGrid.get(baselineKey).asList().size() > 1) {
                    throw grid.get(key)
                            .createError("the first scenario varies this key too, so the baseline is ambiguous. Move"
                                    + " the key to the top-level [grid], or put a scenario without a grid first");
                }
            }
        }
    }

    Scenario applySettings(Scenario base, Parameter settings, Set<String> fixedKeys) {
        Scenario scenario = base;
        for (String key : listOverrideKeys(settings, fixedKeys)) {
            scenario = applyOverride(scenario, key, settings.get(key));
        }
        return scenario;
    }

    /** Returns every combination of a sample and a point of {@code grid}. */
    private List<GridPoint> expandSamples(Scenario base, List<Parameter> samples, Parameter root, int replicateCount) {
        Parameter path = root.get("samples");
        Parameter grid = root.get("grid");
        if (samples.isEmpty()) {
            return expandGrid(base, grid, SHARED_KEYS);
        }
        boolean hasSeeds = samples.getFirst().getKeys().contains(SEED_KEY);
        boolean isPooled = root.get("pool_samples").asBooleanOr(hasSeeds);
        var points = new ArrayList<GridPoint>();
        for (int index = 0; index < samples.size(); index++) {
            Parameter sample = samples.get(index);
            Map<String, Parameter> labels = labelSample(index, Map.of(), sample, isPooled);
            Scenario scenario = applySample(base, sample);
            if (isPooled && !hasSeeds) { // Pooled runs must be independent.
                scenario = scenario.withOverrides(List.of("seed=" + (base.getSeed() + (long) index * replicateCount)));
            }
            points.addAll(expandSampleGrid(scenario, labels, grid));
            checkLimit(path, points.size(), MAX_VARIANT_COUNT, "parameter combinations");
        }
        return points;
    }

    /** Returns no samples if {@code path} is absent. */
    List<Parameter> readSamples(Parameter path) {
        return path.isPresent() ? SampleFile.readSamples(resolvePath(path), MAX_VARIANT_COUNT) : List.of();
    }

    /** Declares and returns the columns of a sample: its index, {@code otherValues}, and the keys that it sets. */
    Map<String, Parameter> labelSample(
            int index, Map<String, Parameter> otherValues, Parameter sample, boolean isPooled) {
        var labels = new LinkedHashMap<String, Parameter>();
        labels.put(SAMPLE_COLUMN, new TrackedParameter(new Node.Scalar((long) index, "")));
        labels.putAll(otherValues);
        sample.getKeys().stream()
                .filter(key -> !key.equals(SEED_KEY)) // The tables have that column in any case.
                .forEach(key -> labels.put(normalizeKey(key), sample.get(key)));
        labels.forEach((key, value) -> recordKind(key, value.getKind()));
        if (isPooled) {
            poolKeys(labels.keySet());
        }
        return labels;
    }

    void poolKeys(Collection<String> keys) {
        pooledKeys.addAll(keys);
    }

    Scenario applySample(Scenario base, Parameter sample) {
        return applySettings(base, sample, Set.of("ticks"));
    }

    /** Returns the points of the top-level {@code grid} for a sample with {@code labels}. */
    List<GridPoint> expandSampleGrid(Scenario scenario, Map<String, Parameter> labels, Parameter grid) {
        checkLabelsKept(grid, labels);
        var fixedKeys = new HashSet<>(SHARED_KEYS);
        fixedKeys.addAll(labels.keySet());
        var points = new ArrayList<GridPoint>();
        for (GridPoint point : expandGrid(scenario, grid, fixedKeys)) {
            var values = new LinkedHashMap<>(labels);
            values.putAll(point.values());
            points.add(new GridPoint(values, point.scenario()));
        }
        return points;
    }

    void checkVariantCount(Parameter cause) {
        checkLimit(cause, variantCount, MAX_VARIANT_COUNT, "parameter combinations");
    }

    void recordKind(String key, Parameter.Kind kind) {
        gridKinds.computeIfAbsent(normalizeKey(key), _ -> new HashSet<>()).add(kind);
    }

    private List<GridPoint> expandGrid(Scenario base, Parameter grid, Set<String> fixedKeys) {
        List<String> keys = listOverrideKeys(grid, fixedKeys);
        long pointCount = 1;
        for (String key : keys) {
            List<Parameter> values = grid.get(key).asList();
            if (values.isEmpty()
                    || values.stream().map(SweepFile::formatLabel).distinct().count() < values.size()) {
                throw grid.get(key).createError("expected a non-empty array of distinct values");
            }
            values.forEach(value -> recordKind(key, value.getKind()));
            pointCount *= values.size();
            checkLimit(grid, pointCount, MAX_VARIANT_COUNT, "parameter combinations");
        }
        List<GridPoint> points = List.of(new GridPoint(Map.of(), base));
        for (String key : keys) {
            var extendedPoints = new ArrayList<GridPoint>();
            for (GridPoint point : points) {
                for (Parameter value : grid.get(key).asList()) {
                    var values = new LinkedHashMap<>(point.values());
                    values.put(normalizeKey(key), value);
                    extendedPoints.add(new GridPoint(values, applyOverride(point.scenario(), key, value)));
                }
            }
            points = extendedPoints;
        }
        return points;
    }

    /** Returns the keys of a {@code set} or {@code grid} table in the order of application. */
    private static List<String> listOverrideKeys(Parameter table, Set<String> fixedKeys) {
        var normalizedKeys = new HashSet<String>();
        for (String key : table.getKeys()) {
            String normalizedKey = findTargetKey(key);
            // TOML parses model.a = {b = 1} and model.a.b = 1 alike, but only the first is meant to replace model.a.
            if (normalizedKey.equals("model")) {
                throw table.get(key)
                        .createError("quote the whole key path, as in \"model.transmissions.0.probability\"");
            }
            if (!normalizedKeys.add(normalizedKey)) {
                throw table.get(key).createError("'" + normalizedKey + "' is set twice");
            }
            for (String fixedKey : fixedKeys) {
                if ((findTargetKey(fixedKey) + ".").startsWith(normalizedKey + ".")
                        || (normalizedKey.equals(NAME_KEY)
                                && findTargetKey(fixedKey).equals(CLASS_KEY))) {
                    throw table.get(key)
                            .createError(
                                    SHARED_KEYS.contains(fixedKey)
                                            ? "'" + fixedKey
                                                    + "' can be changed only in the top-level [set]; 'replicates' varies the seed"
                                            : "this replaces '" + fixedKey + "', which the top-level [grid] varies");
                }
            }
        }
        var keys = new ArrayList<>(table.getKeys().stream().sorted(KEY_ORDER).toList());
        List<String> targetKeys = keys.stream().map(SweepFile::findTargetKey).toList();
        if (targetKeys.contains(NAME_KEY) && targetKeys.contains(CLASS_KEY)) {
            // An override of the name removes the class, so the class must follow it.
            keys.add(keys.remove(targetKeys.indexOf(CLASS_KEY)));
        }
        return keys;
    }

    /** Refuses a key of {@code table} that replaces an entry of one of {@code variedValues}, whose label would be false. */
    private static void checkLabelsKept(Parameter table, Map<String, Parameter> variedValues) {
        for (String key : table.getKeys()) {
            List<String> path = parseTargetPath(key);
            variedValues.forEach((variedKey, value) -> {
                List<String> prefix = parseTargetPath(variedKey);
                if (path.size() > prefix.size()
                        && path.subList(0, prefix.size()).equals(prefix)
                        && hasEntry(value, path.subList(prefix.size(), path.size()))) {
                    throw table.get(key)
                            .createError(
                                    "this replaces an entry of '" + variedKey + "', which the top-level [grid] varies");
                }
            });
        }
    }

    private static boolean hasEntry(Parameter value, List<String> path) {
        if (path.isEmpty()) {
            return true;
        }
        String name = path.getFirst();
        List<String> rest = path.subList(1, path.size());
        return switch (value.getKind()) {
            case TABLE -> value.getKeys().contains(name) && hasEntry(value.get(name), rest);
            case LIST ->
                NUMBER.matcher(name).matches()
                        && Integer.parseInt(name) < value.asList().size()
                        && hasEntry(value.asList().get(Integer.parseInt(name)), rest);
            default -> false;
        };
    }

    private Scenario applyOverride(Scenario scenario, String key, Parameter value) {
        try {
            return scenario.withOverrides(List.of(key + "=" + formatToml(value)), directory);
        } catch (InvalidInputException exception) {
            throw value.createError(String.valueOf(exception.getMessage()));
        }
    }

    private static Optional<Sweep.ForkRule> parseForkRule(Parameter fork) {
        if (!fork.isPresent()) {
            return Optional.empty();
        }
        Parameter tick = fork.get("tick");
        Parameter threshold = fork.get("threshold");
        List<Parameter> counters = listNames(fork.get("counters"));
        if (tick.isPresent() == threshold.isPresent() || counters.isEmpty() == threshold.isPresent()) {
            throw fork.createError("expected either 'tick', or 'counters' and 'threshold'");
        }
        return Optional.of(
                tick.isPresent() ? new Sweep.ForkAtTick() : new Sweep.ForkAtThreshold(counters, threshold.asLong()));
    }

    private static List<Parameter> listNames(Parameter names) {
        return names.getKind() == Parameter.Kind.STRING ? List.of(names) : names.asList();
    }

    private static void checkLimit(Parameter cause, long count, int maxCount, String unit) {
        if (count > maxCount) {
            throw cause.createError("the sweep has at least " + count + " " + unit + "; the limit is " + maxCount);
        }
    }

    private static String normalizeKey(String key) {
        return key.strip().replace('[', '.').replace("]", "");
    }

    static String findTargetKey(String key) {
        return String.join(".", parseTargetPath(key));
    }

    /** Returns the path that an override replaces, equal for all spellings. That of {@code X_file} is {@code X}. */
    private static List<String> parseTargetPath(String key) {
        var path = new ArrayList<String>();
        try {
            path.addAll(KeyOverride.parseArgument(key + "=0").keyPath());
        } catch (InvalidInputException _) {
            return List.of(key); // Applying the override reports the error with its line.
        }
        path.replaceAll(name -> NUMBER.matcher(name).matches() ? Integer.toString(Integer.parseInt(name)) : name);
        path.add(path.removeLast().replaceFirst("_file$", ""));
        return path;
    }

    private static String formatLabel(Parameter value) {
        return value.getKind() == Parameter.Kind.STRING ? value.asString() : formatToml(value);
    }

    /** Returns a TOML float without an exponent. */
    private static String formatReal(double value) {
        BigDecimal decimal = BigDecimal.valueOf(value).stripTrailingZeros();
        return decimal.setScale(Math.max(1, decimal.scale())).toPlainString();
    }

    private static String formatToml(Parameter value) {
        return switch (value.getKind()) {
            case BOOLEAN -> Boolean.toString(value.asBoolean());
            case INTEGER -> Long.toString(value.asLong());
            case REAL -> formatReal(value.asDouble());
            case STRING, ABSENT -> "\"" + Toml.tomlEscape(value.asString()) + "\"";
            case LIST -> value.asList().stream().map(SweepFile::formatToml).collect(Collectors.joining(", ", "[", "]"));
            case TABLE ->
                value.getKeys().stream()
                        .map(key -> Toml.joinKeyPath(List.of(key)) + " = " + formatToml(value.get(key)))
                        .collect(Collectors.joining(", ", "{", "}"));
        };
    }
}
