package io.tickgraph.scenario;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.TickCalendar;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, resolved scenario: overrides are applied, defaults are filled in and referenced files are inlined. The
 * factory methods check the top-level keys; {@link ModelLoader} checks the {@code [model]} table. Both throw {@link
 * InvalidInputException} with the file and line.
 */
public final class Scenario {
    public static final int MAX_TICK_COUNT = 1_000_000_000;

    static final List<String> TOP_LEVEL_KEYS = List.of("seed", "ticks", "verify", "snapshot_ticks", "output_formats");
    static final String JAR_HASH_KEY = "jar_sha256";

    /** The first format version in which the default for a jar is {@code verify = "replay"}. */
    private static final int FIRST_REPLAY_VERSION = 3;

    /** The first format version in which the default for a built-in model is {@code verify = "standby"}. */
    private static final int FIRST_STANDBY_VERSION = 4;

    private static final String INLINED_PATHS_KEY = "inlined_keys";
    private static final String STORED_LOCATION = "scenario";
    private static final Path WORKING_DIRECTORY = Path.of("");

    private final Node.Table root;

    /** {@link #root} with the default {@code transmission_method}, which a fork replaces with its parent's. */
    private final Node.Table resolvedRoot;

    private final StoredHistory history;
    private final List<String> inlinedPaths;
    private final byte[] modelJar;
    private final long seed;
    private final int tickCount;
    private final String verifyMode;
    private final List<Integer> snapshotTicks;
    private final List<OutputFormat> outputFormats;

    /** A fork computes it on demand, because it grows with the lineage. */
    private volatile @Nullable String json;

    Scenario(Node.Table root, List<String> inlinedPaths, byte[] modelJar, StoredHistory history) {
        this.history = history;
        this.root = root;
        this.inlinedPaths = inlinedPaths;
        this.modelJar = modelJar;
        // The JSON and model hash of a run of an earlier release must stay as they were stored.
        resolvedRoot =
                history.version() > ScenarioHistory.FOURTH_VERSION ? DefaultMethod.addMethod(root, history) : root;
        checkTopLevelKeys(root);
        var settings = new TrackedParameter(root);
        seed = settings.get("seed").asLongIn(Long.MIN_VALUE, Long.MAX_VALUE, 0);
        tickCount = parseTick(settings.get("ticks"), MAX_TICK_COUNT);
        verifyMode = readVerifyMode(settings.get("verify"), hasModelJar());
        snapshotTicks = settings.get("snapshot_ticks").asList().stream()
                .map(tick -> parseTick(tick, MAX_TICK_COUNT))
                .distinct()
                .sorted()
                .toList();
        outputFormats = readOutputFormats(settings.get("output_formats"));
        if (settings.get("model").getKind() != Parameter.Kind.TABLE) {
            throw settings.get("model").createError("expected a [model] table with 'name' or 'jar'");
        }
        if (history.ancestors().isEmpty()) {
            var _ = toJson(); // Checks the size limit.
        }
    }

    /** Reads a TOML file. Its paths are relative to its directory; those in overrides, to the working directory. */
    public static Scenario readFile(Path file, List<String> overrides) {
        return parseToml(ScenarioFiles.readText(file), file.toString(), file.resolveSibling(""), overrides);
    }

    /**
     * Parses TOML text.
     *
     * @param sourceName the file name in error messages
     * @param baseDirectory the base of relative paths; null refuses all file references, as a server must
     * @param overrides {@code KEY=VALUE} arguments, applied in order
     */
    public static Scenario parseToml(
            String text, String sourceName, @Nullable Path baseDirectory, List<String> overrides) {
        checkLength(text, sourceName);
        return new ScenarioResolver(
                        TomlNodes.parseToml(text, line -> sourceName + ":" + line),
                        List.of(),
                        new byte[0],
                        StoredHistory.NEW_RUN)
                .resolveScenario(baseDirectory, overrides, baseDirectory == null ? null : WORKING_DIRECTORY);
    }

    /** Parses TOML text that refers to no file. */
    public static Scenario parseToml(String text) {
        return parseToml(text, "scenario", null, List.of());
    }

    /** Parses the result of {@link #toJson}. It reads no file. */
    public static Scenario parseJson(String json) {
        return parseJson(json, STORED_LOCATION);
    }

    /** Like {@link #parseJson(String)}, with {@code sourceName} as the location in error messages. */
    public static Scenario parseJson(String json, String sourceName) {
        checkLength(json, sourceName);
        if (!(JsonNodes.parseJson(json, _ -> sourceName) instanceof Node.Table table)) {
            throw new InvalidInputException("scenario: expected a JSON object");
        }
        var stored = new TrackedParameter(table);

        List<String> inlinedPaths = stored.get(INLINED_PATHS_KEY).asList().stream()
                .map(Parameter::asString)
                .toList();
        Node.Table root = StoredHistory.removeHistory(table).withoutEntry(INLINED_PATHS_KEY);
        return new ScenarioResolver(root, inlinedPaths, new byte[0], StoredHistory.readHistory(table))
                .resolveScenario(null, List.of(), null);
    }

    /** Applies {@code KEY=VALUE} arguments that refer to no file. */
    public Scenario withOverrides(List<String> overrides) {
        return withOverrides(overrides, null);
    }

    /** Applies {@code KEY=VALUE} arguments whose paths are relative to {@code baseDirectory}. */
    public Scenario withOverrides(List<String> overrides, @Nullable Path baseDirectory) {
        return new ScenarioResolver(root, inlinedPaths, modelJar, history)
                .resolveScenario(null, overrides, baseDirectory);
    }

    /** Returns self-contained JSON that does not depend on key order, comments, file paths or top-level defaults. */
    public String toJson() {
        String text = json;
        if (text == null) {
            text = formatJson(resolvedRoot, history, verifyMode);
            json = text;
        }
        return text;
    }

    /** Returns the inputs that all releases have, which exclude the history and {@code transmission_method}. */
    public String formatInputs() {
        // "sampled" was the default for a jar too, and a repeated command must still find the run that it started.
        return formatJson(
                DefaultMethod.removeMethod(root),
                new StoredHistory(ScenarioHistory.FIRST_VERSION, List.of()),
                getVerificationPolicy().requiresTwoMachines() ? verifyMode : "sampled");
    }

    /** Returns this scenario for a run from tick 0, with the method, but not the history, of the run that it was read from. */
    public Scenario asNewRun() {
        // Earlier format versions stored their default, "sampled", which therefore is not a choice of the user.
        boolean hasOldDefault = history.version() < (hasModelJar() ? FIRST_REPLAY_VERSION : FIRST_STANDBY_VERSION)
                && !getVerificationPolicy().requiresTwoMachines();
        // An override may replace a built-in model with a jar or the reverse, and each has its own default.
        boolean hasDefault = hasOldDefault || verifyMode.equals(getDefaultVerifyMode(hasModelJar()));
        Node.Table newRoot = DefaultMethod.addMethod(root, history);
        return new Scenario(
                hasDefault ? newRoot.withoutEntry("verify") : newRoot, inlinedPaths, modelJar, StoredHistory.NEW_RUN);
    }

    /** Returns this scenario for a fork that continues after {@code tick}, which ran under {@code parent}. */
    public Scenario asForkOf(Scenario parent, int tick) {
        return new Scenario(
                root, inlinedPaths, modelJar, parent.history.createFork(history.version(), parent.resolvedRoot, tick));
    }

    /** Restores the jar that {@link #toJson} omits, without copying it. {@link ModelLoader} checks its hash. */
    public Scenario withModelJar(byte[] content) {
        return new Scenario(root, inlinedPaths, content, history);
    }

    public Scenario withModelJar(Path file) {
        return withModelJar(ScenarioFiles.readBytes(file, ScenarioFiles.MAX_JAR_BYTES));
    }

    public long getSeed() {
        return seed;
    }

    /** Returns a tick in {@code 0..maxTick}. A date stands for its last tick. */
    public int parseTick(Parameter parameter, int maxTick) {
        TickCalendar calendar = parameter.getKind() == Parameter.Kind.STRING
                ? TickCalendar.parseCalendar(createModelParameters())
                : null;
        return TickCalendar.parseTickIn(parameter, calendar, true, 0, maxTick);
    }

    /** Converts the value of a command-line {@code option}: a tick, or a date, which stands for its last tick. */
    public int parseTick(String option, String value) {
        TickCalendar calendar =
                TickCalendar.isNumber(value) ? null : TickCalendar.parseCalendar(createModelParameters());
        long tick =
                TickCalendar.parseLastTick(value, calendar, cause -> new InvalidInputException(option + ": " + cause));
        return Math.clamp(tick, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    /** Returns the calendar that {@code [model]} declares, without loading the model; null without a valid one. */
    public @Nullable TickCalendar findCalendar() {
        try {
            return TickCalendar.parseCalendar(createModelParameters());
        } catch (InvalidInputException _) {
            return null; // A model jar may give start_date and ticks_per_day another meaning.
        }
    }

    /** Returns the last tick; tick 0 is the initial state. */
    public int getFinalTick() {
        return tickCount;
    }

    public VerificationPolicy getVerificationPolicy() {
        return VerificationPolicy.parseMode(verifyMode, hasModelJar());
    }

    public boolean verifiesAll() {
        return getVerificationPolicy().requiresTwoMachines();
    }

    public boolean prefersStandbys() {
        return getVerificationPolicy().allowsDeferral();
    }

    public boolean replaysAll() {
        return getVerificationPolicy().checksDeterminism();
    }

    /** Returns the distinct snapshot ticks up to the last tick, ascending. */
    public List<Integer> getSnapshotTicks() {
        return snapshotTicks.stream().filter(tick -> tick <= tickCount).toList();
    }

    public List<OutputFormat> getOutputFormats() {
        return outputFormats;
    }

    /** Returns the SHA-256 of the user's model jar in hexadecimal; empty for a built-in model. */
    public Optional<String> getModelJarSha256() {
        Parameter hash = new TrackedParameter(root).get("model").get(JAR_HASH_KEY);
        return hash.isPresent() ? Optional.of(hash.asString()) : Optional.empty();
    }

    /** Returns the SHA-256 of the canonical {@code [model]} table, which covers the parameters and the jar. */
    public String computeModelHash() {
        Node model = Objects.requireNonNull(resolvedRoot.entries().get("model"));
        return ScenarioFiles.computeSha256(JsonNodes.formatJson(model).getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the jar that {@code model.jar} named. It is empty for a built-in model and after {@link #parseJson}. */
    public byte[] getModelJar() {
        return modelJar.clone();
    }

    StoredHistory getHistory() {
        return history;
    }

    TrackedParameter createModelParameters() {
        return TrackedParameter.createModelTable(resolvedRoot, history.createView());
    }

    /**
     * Returns whether the model need not read the key at {@code keyPath}. Up to version 3, that applied to the keys of a
     * referenced file, so such a run must still load, and its forks may inherit them.
     */
    boolean allowsUnreadKey(String keyPath, Node node) {
        return !KeyOverride.isOverride(node)
                && inlinedPaths.stream().anyMatch(path -> TrackedParameter.isBelow(keyPath, path))
                && (history.version() <= ScenarioHistory.THIRD_VERSION
                        || history.ancestors().stream()
                                .anyMatch(ancestor -> ancestor.version() <= ScenarioHistory.THIRD_VERSION
                                        && containsValue(ancestor.model(), "model", keyPath, node)));
    }

    /** Returns whether {@code node}, which is at {@code path}, has {@code value} at {@code keyPath}. */
    private static boolean containsValue(Node node, String path, String keyPath, Node value) {
        if (!TrackedParameter.isBelow(keyPath, path)) {
            return path.equals(keyPath) && JsonNodes.formatJson(node).equals(JsonNodes.formatJson(value));
        }
        return switch (node) {
            case Node.Scalar _ -> false;
            case Node.Table table ->
                table.entries().entrySet().stream()
                        .anyMatch(entry -> containsValue(
                                entry.getValue(), TrackedParameter.appendKey(path, entry.getKey()), keyPath, value));
            case Node.Array array ->
                IntStream.range(0, array.elements().size())
                        .anyMatch(index -> containsValue(
                                array.elements().get(index),
                                TrackedParameter.appendIndex(path, index),
                                keyPath,
                                value));
        };
    }

    private static void checkTopLevelKeys(Node.Table root) {
        var settings = new TrackedParameter(root.withoutEntry("model"));
        settings.get("model");
        TOP_LEVEL_KEYS.forEach(settings::get);
        settings.checkAllKeysRead((_, _) -> false);
        if (!settings.get("ticks").isPresent()
                && root.entries().get("model") instanceof Node.Table model
                && model.entries().containsKey("ticks")) {
            throw model.entries().get("ticks").createError("'ticks' is a top-level key. Move it above [model].");
        }
    }

    private boolean hasModelJar() {
        return root.entries().get("model") instanceof Node.Table model
                && model.entries().containsKey(JAR_HASH_KEY);
    }

    private static String getDefaultVerifyMode(boolean hasModelJar) {
        return hasModelJar ? "replay" : "standby";
    }

    private static String readVerifyMode(Parameter verify, boolean hasModelJar) {
        if (!verify.isPresent()) {
            return getDefaultVerifyMode(hasModelJar);
        }
        String mode = readChoice(verify, List.of("sampled", "standby", "replay", "all"));
        if (mode.equals("replay") && !hasModelJar) {
            throw verify.createError(
                    "'replay' applies to a model jar. For a built-in model, use 'standby', 'sampled' or 'all'.");
        }
        if (mode.equals("standby") && hasModelJar) {
            throw verify.createError(
                    "'standby' applies to a built-in model. For a model jar, use 'replay', 'sampled' or 'all'.");
        }
        return mode;
    }

    private static List<OutputFormat> readOutputFormats(Parameter formats) {
        if (!formats.isPresent()) {
            return List.of(OutputFormat.values());
        }
        List<String> names = Arrays.stream(OutputFormat.values())
                .map(OutputFormat::getExtension)
                .toList();
        if (formats.asList().isEmpty()) {
            throw formats.createError("expected at least one of: " + String.join(", ", names));
        }
        return formats.asList().stream()
                .map(format -> OutputFormat.valueOf(readChoice(format, names).toUpperCase(Locale.ROOT)))
                .distinct()
                .sorted()
                .toList();
    }

    private static String readChoice(Parameter parameter, List<String> choices) {
        String value = parameter.asString().toLowerCase(Locale.ROOT);
        if (!choices.contains(value)) {
            throw parameter.createError(
                    "unknown value '" + parameter.asString() + "'. " + Suggestions.formatSuggestion(value, choices));
        }
        return value;
    }

    private String formatJson(Node.Table storedRoot, StoredHistory storedHistory, String storedVerifyMode) {
        String text = JsonNodes.formatJson(storedHistory
                .writeHistory(storedRoot)
                .withEntry(INLINED_PATHS_KEY, createNode(inlinedPaths))
                .withEntry("seed", createNode(seed))
                .withEntry("ticks", createNode((long) tickCount))
                .withEntry("verify", createNode(storedVerifyMode))
                .withEntry(
                        "snapshot_ticks",
                        createNode(
                                snapshotTicks.stream().map(Integer::longValue).toList()))
                .withEntry(
                        "output_formats",
                        createNode(outputFormats.stream()
                                .map(OutputFormat::getExtension)
                                .toList())));
        checkLength(text, "The scenario with its referenced files");
        return text;
    }

    private Node createNode(Object value) {
        return value instanceof List<?> elements
                ? new Node.Array(elements.stream().map(this::createNode).toList(), root.location())
                : new Node.Scalar(value, root.location());
    }

    private static void checkLength(String text, String sourceName) {
        if (text.length() > ScenarioFiles.MAX_TEXT_BYTES) {
            throw new InvalidInputException(
                    sourceName + " exceeds the size limit of " + (ScenarioFiles.MAX_TEXT_BYTES >> 20) + " MiB");
        }
    }
}
