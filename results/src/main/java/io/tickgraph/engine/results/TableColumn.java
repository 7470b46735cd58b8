package io.tickgraph.engine.results;

import io.tickgraph.api.ValueType;
import java.util.List;

/** A column of a result file, with the DuckDB type that it has in Parquet. */
record TableColumn(String name, SqlType type) {
    static final TableColumn TICK = new TableColumn("tick", SqlType.INTEGER);

    enum SqlType {
        INTEGER,
        BIGINT,
        UBIGINT,
        DOUBLE,
        VARCHAR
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

    static TableColumn ofLong(String name) {
        return new TableColumn(name, SqlType.BIGINT);
    }

    static List<String> listNames(List<TableColumn> columns) {
        return columns.stream().map(TableColumn::name).toList();
    }
}
