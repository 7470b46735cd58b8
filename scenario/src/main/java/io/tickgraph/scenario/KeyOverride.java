package io.tickgraph.scenario;

import io.tickgraph.api.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;

/** One {@code --set KEY=VALUE} argument. An element of {@code keyPath} is a table key or an array index. */
record KeyOverride(List<String> keyPath, Node value) {
    private static final String LOCATION_PREFIX = "--set ";

    static KeyOverride parseArgument(String argument) {
        String location = LOCATION_PREFIX + TrackedParameter.abbreviateText(argument);
        int separatorIndex = argument.indexOf('=');
        if (separatorIndex <= 0) {
            throw new InvalidInputException(location + ": expected KEY=VALUE, such as model.period=10");
        }
        List<String> keyPath;
        try {
            keyPath = Toml.parseDottedKey(
                    argument.substring(0, separatorIndex).strip().replaceAll("\\[([0-9]+)]", ".$1"));
        } catch (IllegalArgumentException exception) {
            throw new InvalidInputException(location + ": " + exception.getMessage(), exception);
        }
        Node.checkDepth(keyPath.size(), location);
        return new KeyOverride(
                keyPath, parseValue(argument.substring(separatorIndex + 1).strip(), location));
    }

    static boolean isOverride(Node node) {
        return node.location().startsWith(LOCATION_PREFIX);
    }

    Node.Table applyTo(Node.Table root) {
        return replaceEntry(root, 0);
    }

    /** A shell removes quotes, so text that is no TOML value and does not start like one is a string. */
    static Node parseValue(String text, String location) {
        String document = "v=" + text;
        if (text.matches("[^\\[{\"'].*")
                && (text.contains("#") || Toml.parse(document).hasErrors())) {
            return new Node.Scalar(text, location);
        }
        var entries = TomlNodes.parseToml(document, _ -> location).entries();
        if (entries.size() != 1) {
            throw new InvalidInputException(location + ": expected a single TOML value");
        }
        return Objects.requireNonNull(entries.get("v"));
    }

    private Node replaceNode(@Nullable Node node, int depth) {
        if (depth == keyPath.size()) {
            return value;
        }
        return switch (node) {
            case null ->
                keyPath.get(depth).equals("0")
                        ? replaceElement(new Node.Array(List.of(), value.location()), depth)
                        : replaceEntry(Node.Table.createEmpty(value.location()), depth);
            case Node.Table table -> replaceEntry(table, depth);
            case Node.Array array -> replaceElement(array, depth);
            case Node.Scalar _ -> throw value.createError(formatPrefix(depth) + " is neither a table nor an array");
        };
    }

    private Node.Table replaceEntry(Node.Table table, int depth) {
        String key = keyPath.get(depth);
        return table.withEntry(key, replaceNode(table.entries().get(key), depth + 1));
    }

    private Node.Array replaceElement(Node.Array array, int depth) {
        String key = keyPath.get(depth);
        var elements = new ArrayList<>(array.elements());
        int index = key.matches("[0-9]{1,9}") ? Integer.parseInt(key) : -1;
        if (index < 0 || index > elements.size()) {
            throw value.createError(formatPrefix(depth) + " is an array of length " + elements.size()
                    + "; expected an index in 0.." + elements.size() + " (the last one appends), found '" + key + "'");
        }
        if (index == elements.size()) {
            elements.add(replaceNode(null, depth + 1));
        } else {
            elements.set(index, replaceNode(elements.get(index), depth + 1));
        }
        return new Node.Array(elements, array.location());
    }

    private String formatPrefix(int depth) {
        return String.join(".", keyPath.subList(0, depth));
    }
}
