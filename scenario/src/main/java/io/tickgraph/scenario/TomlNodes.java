package io.tickgraph.scenario;

import io.tickgraph.api.InvalidInputException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlTable;

/** Parses TOML into nodes that know their line. */
final class TomlNodes {
    private final IntFunction<String> lineToLocation;

    private TomlNodes(IntFunction<String> lineToLocation) {
        this.lineToLocation = lineToLocation;
    }

    static Node.Table parseToml(String text, IntFunction<String> lineToLocation) {
        TomlParseResult result = Toml.parse(text);
        if (result.hasErrors()) {
            TomlParseError error = result.errors().getFirst();
            throw new InvalidInputException(
                    lineToLocation.apply(error.position().line()) + ": invalid TOML at column "
                            + error.position().column() + ": " + error.getMessage());
        }
        return new TomlNodes(lineToLocation).convertTable(result, lineToLocation.apply(1), 0);
    }

    private Node convertValue(Object value, int line, int depth) {
        String location = lineToLocation.apply(line);
        Node.checkDepth(depth, location);
        return switch (value) {
            case TomlTable table -> convertTable(table, location, depth);
            case TomlArray array -> convertArray(array, location, depth);
            case Double real -> Node.createReal(real, location);
            case Boolean _, Long _, String _ -> new Node.Scalar(value, location);
            case LocalDate date -> new Node.Scalar(date.toString(), location);
            default ->
                throw new InvalidInputException(location + ": found the date or time " + value
                        + "; use a tick number, a date without a time or a quoted string");
        };
    }

    private Node.Table convertTable(TomlTable table, String location, int depth) {
        var entries = new TreeMap<String, Node>();
        for (var entry : table.entrySet()) {
            int line = Objects.requireNonNull(table.inputPositionOf(List.of(entry.getKey())))
                    .line();
            entries.put(entry.getKey(), convertValue(entry.getValue(), line, depth + 1));
        }
        return new Node.Table(entries, location);
    }

    private Node.Array convertArray(TomlArray array, String location, int depth) {
        var elements = new ArrayList<Node>();
        for (int index = 0; index < array.size(); index++) {
            elements.add(
                    convertValue(array.get(index), array.inputPositionOf(index).line(), depth + 1));
        }
        return new Node.Array(elements, location);
    }
}
