package io.tickgraph.cli.sweep;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter.Kind;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.results.CsvWriter;
import io.tickgraph.results.TableColumn;
import io.tickgraph.results.TableColumn.SqlType;
import io.tickgraph.scenario.Sweep;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The names and types of the columns of a sweep's tables. Each table begins with the scenario and its grid values. */
final class SweepColumns {
    private SweepColumns() {}

    static void checkCounterNames(Sweep sweep, SweepModels models) {
        List<String> counterNames = models.getCounterNames();
        List<TableColumn> columns = listTickKeyColumns(sweep);
        appendDateColumn(columns, models);
        for (TableColumn column : columns) {
            if (counterNames.contains(column.name())) {
                throw new InvalidInputException("The model's counter '" + column.name()
                        + "' has the name of another column of sweep.csv. Rename it.");
            }
        }
    }

    static List<TableColumn> listTickColumns(Sweep sweep, SweepModels models) {
        List<Set<String>> namesByModel = models.getModels().stream()
                .map(model -> Set.copyOf(SweepModels.listNames(model.counters())))
                .distinct()
                .toList();
        List<TableColumn> columns = listTickKeyColumns(sweep);
        for (String name : models.getCounterNames()) {
            columns.add(new TableColumn(
                    name, SqlType.BIGINT, namesByModel.stream().anyMatch(names -> !names.contains(name))));
        }
        appendDateColumn(columns, models);
        return columns;
    }

    static List<TableColumn> listRunColumns(Sweep sweep) {
        List<TableColumn> columns = listRunKeyColumns(sweep);
        columns.add(TableColumn.ofLong("fork_tick").toNullable());
        columns.add(new TableColumn("directory", SqlType.VARCHAR));
        return columns;
    }

    /** A column of {@code groupColumns} that has the name of another column gets the suffix {@code _1}. */
    static List<TableColumn> listSummaryColumns(Sweep sweep, List<VertexAttribute> groupColumns) {
        List<TableColumn> columns = listVariantKeyColumns(sweep);
        columns.removeIf(column -> sweep.outputs().pooledKeys().contains(column.name()));
        int keyCount = columns.size();
        Stream.of("counter", "outcome").forEach(name -> columns.add(new TableColumn(name, SqlType.VARCHAR)));
        Stream.concat(
                        Stream.of(
                                "mean",
                                "q05",
                                "q25",
                                "median",
                                "q75",
                                "q95",
                                "difference",
                                "difference_low",
                                "difference_high"),
                        sweep.isPooled() ? Stream.of("difference_q05", "difference_q95") : Stream.empty())
                .forEach(name -> columns.add(new TableColumn(name, SqlType.DOUBLE).toNullable()));
        List<String> usedNames = TableColumn.listNames(columns);
        columns.addAll(
                keyCount,
                groupColumns.stream()
                        .map(column -> new TableColumn(
                                column.name() + (usedNames.contains(column.name()) ? "_1" : ""),
                                column.type() == ValueType.CATEGORY ? SqlType.VARCHAR : SqlType.BIGINT))
                        .toList());
        return columns;
    }

    /** Returns the fields that identify a variant in the tables of runs. */
    static String encodeRunKey(Sweep sweep, Sweep.Group group, Sweep.Variant variant) {
        return encodeKeyFields(sweep.gridKinds().keySet().stream(), group.gridValues(), variant);
    }

    static String encodeSummaryKey(Sweep sweep, RunPool pool, Sweep.Variant variant) {
        return encodeKeyFields(
                sweep.gridKinds().keySet().stream()
                        .filter(key -> !sweep.outputs().pooledKeys().contains(key)),
                pool.gridValues(),
                variant);
    }

    /** A key of another scenario's grid gives an empty field. */
    private static String encodeKeyFields(Stream<String> keys, Map<String, String> groupValues, Sweep.Variant variant) {
        var fields = new StringBuilder(CsvWriter.encodeText(variant.name()));
        keys.forEach(key -> {
            String value = variant.gridValues().getOrDefault(key, groupValues.get(key));
            fields.append(',').append(value == null ? "" : CsvWriter.encodeText(value));
        });
        return fields.toString();
    }

    private static void appendDateColumn(List<TableColumn> columns, SweepModels models) {
        long datedCount = models.countVariantsWithDates();
        if (datedCount > 0) {
            columns.add(new TableColumn("date", SqlType.VARCHAR, datedCount < models.countVariants()));
        }
    }

    private static List<TableColumn> listTickKeyColumns(Sweep sweep) {
        List<TableColumn> columns = listRunKeyColumns(sweep);
        columns.addAll(List.of(TableColumn.TICK, TableColumn.DIGEST));
        return columns;
    }

    static List<TableColumn> listRunKeyColumns(Sweep sweep) {
        List<TableColumn> columns = listVariantKeyColumns(sweep);
        columns.addAll(List.of(TableColumn.ofLong("replicate"), TableColumn.ofLong("seed")));
        return columns;
    }

    private static List<TableColumn> listVariantKeyColumns(Sweep sweep) {
        Sweep.Group group = sweep.groups().getFirst();
        var columns = new ArrayList<>(List.of(new TableColumn("scenario", SqlType.VARCHAR)));
        sweep.gridKinds().forEach((key, kinds) -> {
            boolean isNullable = !group.gridValues().containsKey(key)
                    && group.variants().stream()
                            .anyMatch(variant -> !variant.gridValues().containsKey(key));
            columns.add(new TableColumn(key, selectType(kinds), isNullable));
        });
        return columns;
    }

    private static SqlType selectType(Set<Kind> kinds) {
        if (kinds.equals(Set.of(Kind.BOOLEAN))) {
            return SqlType.BOOLEAN;
        }
        if (kinds.equals(Set.of(Kind.INTEGER))) {
            return SqlType.BIGINT;
        }
        return Set.of(Kind.INTEGER, Kind.REAL).containsAll(kinds) ? SqlType.DOUBLE : SqlType.VARCHAR;
    }
}
