package io.tickgraph.cli.sweep;

import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.graph.table.FormulaEscape;
import io.tickgraph.results.CsvWriter;
import io.tickgraph.results.ResultRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;

/**
 * The union of the groups that a counter table has in the runs of a sweep that give it the columns {@code groupBy}. A run's
 * file has a group only from the tick in which that run learned of it, so a mean over the files would omit zeros. A group is
 * the list of its encoded CSV fields. All calls of {@link #addFile} precede the others, and may be concurrent.
 */
final class CounterGroups {
    private final List<VertexAttribute> groupBy;
    private final Set<List<String>> groups = ConcurrentHashMap.newKeySet();
    private final Map<Path, Integer> initialGroupCountsByFile = new ConcurrentHashMap<>();
    private List<List<String>> sortedGroups = List.of();

    CounterGroups(List<VertexAttribute> groupBy) {
        this.groupBy = groupBy;
    }

    void addFile(Path file, CounterLayout layout) throws IOException {
        String firstTick = Integer.toString(layout.streamRowTicks().findFirst().orElse(-1));
        var fileGroups = new HashSet<List<String>>();
        try (Stream<List<String>> rows = ResultRows.openRows(file)) {
            rows.skip(1).forEach(row -> {
                if (fileGroups.add(row.subList(1, 1 + groupBy.size()))
                        && row.getFirst().equals(firstTick)) {
                    initialGroupCountsByFile.merge(file, 1, Integer::sum);
                }
            });
        }
        fileGroups.forEach(values -> groups.add(encodeGroup(values, file)));
    }

    /** Returns whether {@code file} has every group in every tick. A group has rows until the end of its run. */
    boolean isComplete(Path file) {
        return initialGroupCountsByFile.getOrDefault(file, 0) == groups.size();
    }

    /** Passes the encoded fields of the rows of {@code file}, and of a row of zeros for each tick and group that it lacks. */
    void readCompletedRows(Path file, CounterLayout layout, IOConsumer<List<String>> consumer) throws IOException {
        if (sortedGroups.size() < groups.size()) {
            sortedGroups = groups.stream()
                    .sorted(createComparator(groupBy, CsvWriter::encodeText))
                    .toList();
        }
        try (Stream<List<String>> stream = ResultRows.openRows(file)) {
            Iterator<List<String>> rows = stream.iterator();
            rows.next(); // The header.
            List<String> nextRow = readRow(rows);
            var encodedGroups = new HashMap<List<String>, List<String>>();
            int startTick = layout.firstTick();
            for (var ticks = layout.streamRowTicks().iterator(); ticks.hasNext(); ) {
                int tick = ticks.nextInt();
                String tickField = Integer.toString(tick);
                // A model may give two groups equal labels.
                var fieldsByGroup = new HashMap<List<String>, List<List<String>>>();
                for (; !nextRow.isEmpty() && nextRow.getFirst().equals(tickField); nextRow = readRow(rows)) {
                    List<String> group = encodedGroups.computeIfAbsent(
                            nextRow.subList(1, 1 + groupBy.size()), values -> encodeGroup(values, file));
                    fieldsByGroup
                            .computeIfAbsent(group, _ -> new ArrayList<>(1))
                            .add(nextRow.subList(1 + groupBy.size(), nextRow.size()));
                }
                List<List<String>> zeroFields = List.of(layout.listZeroFields(startTick, tick));
                for (List<String> group : sortedGroups) {
                    for (List<String> fields : fieldsByGroup.getOrDefault(group, zeroFields)) {
                        var row = new ArrayList<String>(1 + group.size() + fields.size());
                        row.add(tickField);
                        row.addAll(group);
                        row.addAll(fields);
                        consumer.accept(row);
                    }
                }
                startTick = tick + 1;
            }
            if (!nextRow.isEmpty()) {
                throw new IOException(file + " has a row for tick=" + nextRow.getFirst()
                        + ", unlike the first replicate. The period of a table must not depend on the seed.");
            }
        }
    }

    /** Returns an empty list at the end of the file. */
    private static List<String> readRow(Iterator<List<String>> rows) {
        return rows.hasNext() ? rows.next() : List.of();
    }

    private List<String> encodeGroup(List<String> values, Path file) {
        boolean isEscaped = !ResultRows.isParquet(file);
        return IntStream.range(0, values.size())
                .mapToObj(column -> isCategory(column)
                        ? CsvWriter.encodeText(
                                isEscaped ? FormulaEscape.unescapeText(values.get(column)) : values.get(column))
                        : values.get(column))
                .toList();
    }

    private boolean isCategory(int column) {
        return groupBy.get(column).type() == ValueType.CATEGORY;
    }

    /** Returns the order of a run's file: by integer value or by the index of the label, which {@code encodeLabel} maps to its field. */
    static Comparator<List<String>> createComparator(
            List<VertexAttribute> columns, Function<String, String> encodeLabel) {
        return IntStream.range(0, columns.size())
                .mapToObj(column -> Comparator.comparing(
                        (List<String> group) -> group.get(column),
                        createFieldComparator(columns.get(column), encodeLabel)))
                .reduce((_, _) -> 0, Comparator::thenComparing);
    }

    private static Comparator<String> createFieldComparator(
            VertexAttribute column, Function<String, String> encodeLabel) {
        if (column.type() != ValueType.CATEGORY) {
            return Comparator.comparingLong(Long::parseLong);
        }
        var indexesByField = new HashMap<String, Integer>();
        column.labels().forEach(label -> indexesByField.putIfAbsent(encodeLabel.apply(label), indexesByField.size()));
        // Labels that depend on the seed come last.
        return Comparator.comparingInt((String field) -> indexesByField.getOrDefault(field, Integer.MAX_VALUE))
                .thenComparing(Comparator.naturalOrder());
    }
}
