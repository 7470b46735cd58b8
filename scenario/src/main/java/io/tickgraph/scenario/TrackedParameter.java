package io.tickgraph.scenario;

import io.tickgraph.api.DataTable;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.graph.table.DataTables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A view of a node that records which keys were read, so that the others can be reported. Not thread-safe. */
final class TrackedParameter implements Parameter {
    private static final int MAX_QUOTED_LENGTH = 80;

    private final @Nullable TrackedParameter parent;
    private final String path;
    private final Node node;
    private final Map<String, TrackedParameter> readChildren = new TreeMap<>();
    private final List<TrackedParameter> readElements = new ArrayList<>();

    /** The keys that were read but that this table does not have. */
    private final Set<String> missingKeys = new TreeSet<>();

    private ScenarioHistory history = ScenarioHistory.NEW_RUN;

    /** Set only in the {@code [model]} table of a scenario that has a calendar. */
    private @Nullable DateNumbers dateNumbers;

    TrackedParameter(Node root) {
        this(null, "", root);
    }

    private TrackedParameter(@Nullable TrackedParameter parent, String path, Node node) {
        this.parent = parent;
        this.path = path;
        this.node = node;
    }

    static TrackedParameter createModelTable(Node root, ScenarioHistory history) {
        TrackedParameter model = new TrackedParameter(root).get("model");
        model.history = history;
        return model;
    }

    /** Enables {@link #checkTickNumber} for the nodes below this one. */
    void refuseDateNumbers(DateNumbers numbers) {
        dateNumbers = numbers;
    }

    static String appendKey(String path, String key) {
        return path.isEmpty() ? key : path + "." + key;
    }

    static String appendIndex(String path, int index) {
        return path + "[" + index + "]";
    }

    static boolean isBelow(String path, String ancestorPath) {
        return path.startsWith(ancestorPath + ".") || path.startsWith(ancestorPath + "[");
    }

    /** Truncates user text for an error message. */
    static String abbreviateText(String text) {
        return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
    }

    @Override
    public ScenarioHistory getHistory() {
        return history;
    }

    @Override
    public Kind getKind() {
        return switch (node) {
            case Node.Table _ -> Kind.TABLE;
            case Node.Array _ -> Kind.LIST;
            case Node.Scalar scalar ->
                switch (scalar.value()) {
                    case Boolean _ -> Kind.BOOLEAN;
                    case Long _ -> Kind.INTEGER;
                    case Double _ -> Kind.REAL;
                    case String _ -> Kind.STRING;
                    case null, default -> Kind.ABSENT;
                };
        };
    }

    @Override
    public TrackedParameter get(String key) {
        if (!getEntries().containsKey(key)) {
            missingKeys.add(key);
        }
        Node child = getEntries().getOrDefault(key, new Node.Scalar(null, node.location()));
        return readChildren.computeIfAbsent(key, _ -> new TrackedParameter(this, appendKey(path, key), child));
    }

    @Override
    public List<String> getKeys() {
        return List.copyOf(getEntries().keySet());
    }

    @Override
    public List<Parameter> asList() {
        if (node instanceof Node.Array array) {
            for (int index = readElements.size(); index < array.elements().size(); index++) {
                readElements.add(new TrackedParameter(
                        this, appendIndex(path, index), array.elements().get(index)));
            }
        } else if (isPresent()) {
            throw createKindError("an array");
        }
        return Collections.unmodifiableList(readElements);
    }

    @Override
    public boolean asBoolean() {
        return getScalar(Boolean.class, "true or false");
    }

    @Override
    public long asLong() {
        return getScalar(Long.class, "an integer");
    }

    @Override
    public double asDouble() {
        return getScalar(Number.class, "a number").doubleValue();
    }

    @Override
    public String asString() {
        return getScalar(String.class, "a string");
    }

    @Override
    public DataTable asTable(List<String> knownColumnNames) {
        String text = asString();
        try {
            return DataTables.parseTable(
                    text,
                    names -> names.stream()
                            .anyMatch(name -> knownColumnNames.stream().anyMatch(name::equalsIgnoreCase)),
                    "a column named '" + String.join("' or '", knownColumnNames) + "'",
                    findScenarioVersion());
        } catch (InvalidInputException exception) {
            throw createError(String.valueOf(exception.getMessage()));
        }
    }

    @Override
    public void checkTickNumber(long tick) {
        DateNumbers numbers = findDateNumbers();
        if (numbers != null) {
            numbers.findDate(tick).ifPresent(date -> {
                throw createError("tick " + tick + " is after the run's last tick, " + numbers.finalTick()
                        + ", and could be the date " + date + ". Write " + date + " for that date, or "
                        + numbers.calendar().getDate((int) tick) + " for the day of that tick.");
            });
        }
    }

    private @Nullable DateNumbers findDateNumbers() {
        return dateNumbers != null || parent == null ? dateNumbers : parent.findDateNumbers();
    }

    /** Only the {@code [model]} table has the history, and the other nodes that of a new run. */
    private int findScenarioVersion() {
        return parent == null ? history.version() : Math.min(history.version(), parent.findScenarioVersion());
    }

    @Override
    public InvalidInputException createError(String cause) {
        // A misspelled key often surfaces as another error, such as a missing key, before it is reported as unknown.
        String hint = describeMisspelling();
        if (hint.isEmpty() && parent != null) {
            hint = parent.describeMisspelling();
        }
        return node.createError(path + ": " + cause + hint);
    }

    /** Refuses the first key below this node that was not read, unless {@code mayBeUnread} accepts its path and value. */
    void checkAllKeysRead(BiPredicate<String, Node> mayBeUnread) {
        if (node instanceof Node.Table table) {
            table.entries().forEach((key, child) -> {
                String childPath = appendKey(path, key);
                if (!readChildren.containsKey(key) && !mayBeUnread.test(childPath, child)) {
                    throw child.createError("unknown key '" + childPath + "'. " + suggestCorrection(key));
                }
            });
        }
        readChildren.values().forEach(child -> child.checkAllKeysRead(mayBeUnread));
        readElements.forEach(element -> element.checkAllKeysRead(mayBeUnread));
    }

    /**
     * Returns the error for an unread key below this node that closely resembles a key which the model asked for in vain.
     * It may be the cause of {@code failure}, which stopped the model before it had read all keys.
     */
    Optional<InvalidInputException> findMisspelledKey(InvalidInputException failure) {
        if (node instanceof Node.Table table) {
            for (var entry : table.entries().entrySet()) {
                String key = entry.getKey();
                Optional<String> intended = Suggestions.findSimilar(key, missingKeys)
                        .filter(candidate ->
                                !readChildren.containsKey(key) && Suggestions.isTypingError(key, candidate));
                if (intended.isPresent()
                        && !String.valueOf(failure.getMessage()).contains("'" + key + "'")) {
                    return Optional.of(entry.getValue()
                            .createError("unknown key '" + appendKey(path, key) + "'. Did you mean '" + intended.get()
                                    + "'?\n" + failure.getMessage()));
                }
            }
        }
        return Stream.concat(readChildren.values().stream(), readElements.stream())
                .flatMap(child -> child.findMisspelledKey(failure).stream())
                .findFirst();
    }

    private String suggestCorrection(String key) {
        if (parent != null && key.endsWith(ScenarioResolver.FILE_SUFFIX)) {
            return "A referenced file cannot refer to another file. Move this table into the scenario file.";
        }
        if (parent != null
                && Scenario.TOP_LEVEL_KEYS.contains(key)
                && Suggestions.findSimilar(key, readChildren.keySet()).isEmpty()) {
            return "Move the top-level key '" + key + "' above the first [table] header.";
        }
        return Suggestions.formatSuggestion(key, readChildren.keySet());
    }

    private String describeMisspelling() {
        if (node instanceof Node.Table table) {

            for (var entry : table.entries().entrySet()) {
                var similar = Suggestions.findSimilar(entry.getKey(), missingKeys);
                if (!readChildren.containsKey(entry.getKey()) && similar.isPresent()) {
                    return "\n" + entry.getValue().location() + ": found the key '" + entry.getKey()
                            + "'. Did you mean '" + similar.get() + "'?";
                }
            }
        }
        return "";
    }

    private Map<String, Node> getEntries() {
        if (node instanceof Node.Table table) {
            return table.entries();
        }
        if (isPresent()) {
            throw createKindError("a table");
        }
        return Map.of();
    }

    private <T> T getScalar(Class<T> type, String expected) {
        if (node instanceof Node.Scalar scalar && type.isInstance(scalar.value())) {
            return type.cast(scalar.value());
        }
        throw createKindError(expected);
    }

    private InvalidInputException createKindError(String expected) {
        if (!isPresent()) {
            return createError("the key is missing; expected " + expected);
        }
        String found = switch (node) {
            case Node.Table _ -> "a table";
            case Node.Array _ -> "an array";
            case Node.Scalar _ ->
                (getKind() == Kind.STRING ? "the string " : "") + abbreviateText(JsonNodes.formatJson(node));
        };
        return createError("expected " + expected + ", found " + found);
    }
}
