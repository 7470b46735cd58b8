package io.tickgraph.cli.sweep;

import io.tickgraph.results.TableColumn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;

/** The union, by name, of the columns that one output table has in the runs of a sweep. */
final class MergedColumns {
    /** A counter table may have several columns of one name, which {@code occurrence} numbers from 0. */
    private record Key(String name, int occurrence) {}

    private final List<List<TableColumn>> layouts;
    private final List<List<Key>> keysByLayout;
    private final List<Key> keys;

    /** {@code columnsByRun} has the table's columns in each run. */
    MergedColumns(List<List<TableColumn>> columnsByRun) {
        layouts = columnsByRun.stream().distinct().toList();
        keysByLayout = layouts.stream().map(MergedColumns::listKeys).toList();
        boolean endsWithDate =
                layouts.stream().anyMatch(columns -> columns.getLast().name().equals("date"));
        keys = keysByLayout.stream()
                .flatMap(List::stream)
                .distinct()
                .sorted(Comparator.comparing(key -> endsWithDate && key.name.equals("date")))
                .toList();
    }

    /** Returns {@code keyColumns}, then the union. A column that repeats an earlier name gets a numeric suffix. */
    List<TableColumn> listColumns(List<TableColumn> keyColumns) {
        var columns = new ArrayList<>(keyColumns);
        var usedNames = new HashSet<>(TableColumn.listNames(keyColumns));
        for (Key key : keys) {
            String name = key.name;
            for (int suffix = 1;
                    usedNames.contains(name) || (suffix > 1 && keys.contains(new Key(name, 0)));
                    suffix++) {
                name = key.name + "_" + suffix;
            }
            usedNames.add(name);
            columns.add(mergeColumn(key, name));
        }
        return columns;
    }

    /** Returns, for each column of the union, its index in {@code runColumns}, or -1. */
    int[] findIndexes(List<TableColumn> runColumns) {
        return keys.stream().mapToInt(listKeys(runColumns)::indexOf).toArray();
    }

    private TableColumn mergeColumn(Key key, String name) {
        var sources = new ArrayList<TableColumn>();
        for (int layout = 0; layout < layouts.size(); layout++) {
            int index = keysByLayout.get(layout).indexOf(key);
            if (index >= 0) {
                sources.add(layouts.get(layout).get(index));
            }
        }
        TableColumn.SqlType type = sources.getFirst().type();
        return new TableColumn(
                name,
                sources.stream().allMatch(source -> source.type() == type) ? type : TableColumn.SqlType.VARCHAR,
                sources.size() < layouts.size() || sources.stream().anyMatch(TableColumn::nullable));
    }

    private static List<Key> listKeys(List<TableColumn> columns) {
        var countsByName = new HashMap<String, Integer>();
        var keys = new ArrayList<Key>();
        for (TableColumn column : columns) {
            keys.add(new Key(column.name(), countsByName.merge(column.name(), 1, Integer::sum) - 1));
        }
        return keys;
    }
}
