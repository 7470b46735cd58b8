package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.table.Numbers;
import io.tickgraph.graph.table.PartitionedTable;
import io.tickgraph.graph.table.Row;
import io.tickgraph.graph.table.Table;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A meaning that a column can have, with the header names that imply it and the option that selects it. */
enum ColumnRole {
    SOURCE("--source-column", "(source|src|from)" + ColumnRole.ID_SUFFIX + "|" + ColumnRole.ID_NOUN + "[1a]|u|i|ego"),
    TARGET(
            "--target-column",
            "(target|tgt|trg|destination|dest|dst|to)" + ColumnRole.ID_SUFFIX + "|" + ColumnRole.ID_NOUN
                    + "[2b]|v|j|alter"),
    WEIGHT("--weight-column", "(edge)?weights?"),
    LAYER("--layer-column", "layer"),
    ID("--id-column", ColumnRole.ID_NOUN);

    private static final String ID_SUFFIX = "(node|vertex|person)?(p?id)?";
    private static final String ID_NOUN = "(p?id|(person|node|vertex|agent)(id)?)";

    private static final Pattern QUALIFIED_NUMBER = Pattern.compile("(name|position):(\\d+)");

    private final String optionName;
    private final Pattern namePattern;

    ColumnRole(String optionName, String namePattern) {
        this.optionName = optionName;
        this.namePattern = Pattern.compile(namePattern);
    }

    /** Returns whether {@code names} contains {@code selection} or a name that implies this role. */
    boolean occursIn(List<String> names, @Nullable String selection) {
        return names.stream()
                .anyMatch(name -> matchesName(name) || (name.equalsIgnoreCase(selection) && !Numbers.isDigits(name)));
    }

    /** Returns the index of the column {@code selection}, or without one, of the column named for this role, or -1. */
    int findColumn(Table table, @Nullable String selection) {
        return findColumn(table, selection, _ -> false);
    }

    /**
     * The same for a table with columns from enclosing directories, which only {@code selection} can choose. A weight or
     * layer that such a directory could supply is ambiguous.
     */
    int findColumn(Table table, @Nullable String selection, List<Path> givenPaths) {
        return findColumn(table, selection, column -> PartitionedTable.isEnclosingColumn(table, column, givenPaths));
    }

    private int findColumn(Table table, @Nullable String selection, IntPredicate isEnclosing) {
        if (selection != null) {
            boolean isOmitted = (this == WEIGHT || this == LAYER) && selection.equals(ImportOptions.NO_COLUMN);
            return isOmitted ? -1 : resolveColumn(table, table.getColumnNames(), selection, optionName);
        }
        List<Integer> named = findIndexes(table.getColumnNames(), this::matchesName);
        List<Integer> matches =
                named.stream().filter(column -> !isEnclosing.test(column)).toList();
        if ((this == WEIGHT || this == LAYER) && matches.isEmpty() && !named.isEmpty()) {
            throw new InvalidInputException(
                    "%s: the directory %s=... around the input could be a column. Set %s %2$s or %3$s none."
                            .formatted(table.getFile(), table.getColumnName(named.getFirst()), optionName));
        }
        checkInput(
                matches.size() < 2,
                "%s: several columns could be the %s. Set %s. %s",
                table.getFile(),
                name().toLowerCase(Locale.ROOT),
                optionName,
                describeColumns(table));
        return matches.isEmpty() ? -1 : matches.getFirst();
    }

    /**
     * Returns the index of {@code selection}: one of {@code names} in any letter case, or a position counted from 1. The
     * prefixes {@code name:} and {@code position:} decide for a number that is both.
     */
    static int resolveColumn(Table table, List<String> names, String selection, String optionName) {
        Matcher qualified = QUALIFIED_NUMBER.matcher(selection);
        boolean isQualified = qualified.matches() && !names.contains(selection);
        String text = isQualified ? qualified.group(2) : selection;
        String qualifier = isQualified ? qualified.group(1) : "";
        List<Integer> matches = qualifier.equals("position")
                ? List.of()
                : findIndexes(names, names.contains(text) ? text::equals : text::equalsIgnoreCase);
        checkInput(
                matches.size() < 2,
                "%s: several columns are named %s. Set %s to a position.",
                table.getFile(),
                Row.quoteText(text),
                optionName);
        int column = !qualifier.equals("name") && text.matches("\\d{1,9}") ? Integer.parseInt(text) - 1 : -1;
        boolean isPosition = column >= 0 && column < table.getColumnCount();
        if (!matches.isEmpty()) {
            checkInput(
                    !isPosition || column == matches.getFirst(),
                    "%s: %s %s is the name of one column and the position of another. Set name:%3$s or position:%3$s.",
                    table.getFile(),
                    optionName,
                    text);
            return matches.getFirst();
        }
        checkInput(
                isPosition,
                "%s: %s %s is not a column name or a position counted from 1. %s",
                table.getFile(),
                optionName,
                Row.quoteText(selection),
                describeColumns(table));
        return column;
    }

    static void checkPartColumns(boolean matchesFirstPart, Table part, Table firstPart) {
        checkInput(
                matchesFirstPart,
                "%s has other columns than the first part, %s. %s",
                part.getFile(),
                firstPart.getFile(),
                describeColumns(part));
    }

    static String describeColumns(Table table) {
        return table.getColumnNames().isEmpty()
                ? "The file has no header, and its column count is " + table.getColumnCount() + "."
                : "The columns are " + quoteNames(table.getColumnNames()) + ".";
    }

    static String quoteNames(List<String> names) {
        int limit = 30;
        return names.stream()
                .limit(limit)
                .map(Row::quoteText)
                .collect(Collectors.joining(", ", "", names.size() > limit ? ", ..." : ""));
    }

    private boolean matchesName(String name) {
        return namePattern
                .matcher(name.toLowerCase(Locale.ROOT).replaceAll("[ _.-]", ""))
                .matches();
    }

    private static List<Integer> findIndexes(List<String> names, Predicate<String> filter) {
        return IntStream.range(0, names.size())
                .filter(index -> filter.test(names.get(index)))
                .boxed()
                .toList();
    }
}
