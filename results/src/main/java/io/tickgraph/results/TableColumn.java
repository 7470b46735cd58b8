package io.tickgraph.results;

import io.tickgraph.api.ValueType;
import io.tickgraph.graph.IdDictionary;
import java.util.List;

/**
 * A column of a result file.
 *
 * @param type the DuckDB type that it has in Parquet
 * @param nullable whether a value may be missing
 */
public record TableColumn(String name, SqlType type, boolean nullable) {
    public static final TableColumn TICK = new TableColumn("tick", SqlType.INTEGER);
    public static final TableColumn DIGEST = new TableColumn("digest", SqlType.VARCHAR);

    public enum SqlType {
        BOOLEAN,
        INTEGER,
        BIGINT,
        UBIGINT,
        DOUBLE,
        VARCHAR
    }

    public TableColumn(String name, SqlType type) {
        this(name, type, false);
    }

    public TableColumn toNullable() {
        return new TableColumn(name, type, true);
    }

    static TableColumn of(String name, ValueType type) {
        return new TableColumn(
                name,
                switch (type) {
                    case INTEGER -> SqlType.BIGINT;
                    case REAL -> SqlType.DOUBLE;
                    case CATEGORY -> SqlType.VARCHAR;
                });
    }

    public static TableColumn ofLong(String name) {
        return new TableColumn(name, SqlType.BIGINT);
    }

    static TableColumn ofVertexId(String name, IdDictionary ids) {
        return new TableColumn(name, ids.hasTextIds() ? SqlType.VARCHAR : SqlType.BIGINT);
    }

    public static List<String> listNames(List<TableColumn> columns) {
        return columns.stream().map(TableColumn::name).toList();
    }
}
